# `last-known` brought back a file that the same peer had removed from a contended directory

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commits/last_known_does_not_resurrect_a_file_removed_from_a_contended_directory`

The directory's batcher committed the removal. The origin dropped the commit index from the reply, because a deleted node has no root, and so did not record that it had
seen that commit. It now keeps the index. No cost.
