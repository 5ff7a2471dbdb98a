# The next local holder of a separate lock file can see the size that a killed holder left, and save zeros

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/kernel_caches/successor_of_a_killed_extension_writes_at_the_saved_size`, which fails in most runs

The holder extends the file and is killed. The successor, which has it open already, seeks to its end and writes there. In 0 to 3 of 40 files that was the killed holder's end, so the save had zeros before it.
Before [its bytes were removed at the next lock](successor-reads-a-killed-holders-bytes.md), it was all 40.

The cause was not traced. The peer can raise the kernel's size, but lowers it only by invalidating the attributes, and the kernel probably discards the answer that overlaps the killed process's close.
