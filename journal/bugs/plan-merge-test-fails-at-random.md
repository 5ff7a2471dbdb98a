# `TestPlansOfTwoPartitionsMerge` failed 9 of 260 runs

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestPlansOfTwoPartitionsMerge` in internal/archive

It waited for twelve fragments of each block after the partition healed, and then required the merged plan. Six fragments on each side are twelve too, so the wait could end before the merge.

The test now waits for twelve fragments of width 12, which is stricter. It passed 120 of 120 runs. The product did not change.
