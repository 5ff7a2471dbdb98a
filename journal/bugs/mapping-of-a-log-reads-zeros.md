# A follower that mapped a log read zeros, or got `SIGBUS`, in a short pause of the ring

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/kernel_caches/mapping_follower_reads_no_zeros_in_a_ring_pause`, `TestScenarios/kernel_caches/follower_that_reads_up_to_the_reported_size_goes_on_after_a_ring_pause`

A follower's read [ends before appends whose commit is slow](follower-reads-zeros-beside-another-reader.md). That also shortened the requests that fill the page cache, which the kernel takes for the end of the file: it padded the page with zeros and kept it. The bug was in no release.

Only reads that bypass the page cache are shortened now. A mapping gets the waiting appends, as a new reader does.

A follower that read exactly up to the size from `fstat` was not recognized, got those appends, and so stopped its workstation's followers. A read up to the end now counts like one beyond it.

An independent tester (a model) showed that a second `pread` of the whole log could then return less than the first. No read is shortened once any has returned the waiting appends
(`TestScenarios/kernel_caches/second_read_up_to_the_size_of_a_log_is_not_shorter_in_a_ring_pause`). No cost.
