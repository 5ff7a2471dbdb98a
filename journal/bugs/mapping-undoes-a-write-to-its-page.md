# A local process that writes through a mapping can undo another's `pwrite` to the same page

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/kernel_caches/writes_survive_beside_a_mapper_of_their_page`

Two processes incremented counters of their own with `pread` and `pwrite`, and a third did so through a mapping of the same page. 9 and 22 of 80,000 increments were lost, with no error. None was without the mapper.

The cause was not traced. It is probably that of [a read that misses its own write](read-misses-own-write-beside-other-writers.md): the page is dropped and fetched again between the kernel's copy of a write and its request.
The mapping then dirties the page, and its write-back carries the old bytes.

Dropping the page before the next `read`, which fixed that case, cannot help, because the drop itself writes the page back.

**Failed attempt.** The kernel drops the pages because each write changes the file's time. So a `read` of a mapped file got the saved time instead, and the peer dropped no pages itself. The test passed in 2 of 2 runs, which supports that cause.
With a `stat` every millisecond, which must get the new time, 1 of 79,000 increments was still lost. So it makes the loss rarer and does not end it. It also makes each `read` a request, and came too late for an independent test.

Laying the write's bytes over later write-backs was not built: the peer cannot tell a page that lacks the write from one in which the mapping has restored the old bytes.
