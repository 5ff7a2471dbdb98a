# The set-up of two archive scenarios depended on placement

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/blocks/archive_with_one_full_peer`, `TestScenarios/blocks/archive_after_five_of_eleven_peers_were_retired`

Both kill the three holders of a block that neither the reader, `peer1`, nor `peer6` has. Six peers use only a few sets of holders, and if each of those had one of the two, the
set-up ended with `StopIteration`.

They now take any block that `peer6` lacks, and read on a peer that is neither one of its holders nor the writer. The assertion is unchanged.
