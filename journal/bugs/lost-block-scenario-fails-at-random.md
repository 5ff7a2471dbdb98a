# The set-up of a scenario for `fsck` failed now and then

- **Status:** fixed
- **Rank:** 3
- **Found by:** CI
- **Test:** `TestScenarios/administration/fsck_lists_every_file_that_contains_a_lost_block`

The scenario wipes three peers that hold a data block and no directory. On the default cluster, 2 of 16 set-ups had only four sets of
holders, all of which held a directory. Waiting for placement did not help. It now runs on nine peers, where ten set-ups had 12 to 15 sets,
and at most five with a directory. Its assertions are unchanged. Nobody else has checked this change.
