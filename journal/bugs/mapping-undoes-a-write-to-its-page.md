# A local process that writes through a mapping can undo another's `pwrite` to the same page

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/kernel_caches/writes_survive_beside_a_mapper_of_their_page`

Two processes incremented counters of their own with `pread` and `pwrite`, and a third did so through a mapping of the same page. 9 and 22 of 80,000 increments were lost, with no error. None was without the mapper.

The cause was not traced. It is probably that of [a read that misses its own write](read-misses-own-write-beside-other-writers.md): the page is dropped and fetched again between the kernel's copy of a write and its request.
The mapping then dirties the page, and its write-back carries the old bytes.

Dropping the page before the next `read`, which fixed that case, cannot help, because the drop itself writes the page back. No other fix was built. The write's bytes would have to be laid over each write-back until the page has been dropped.
