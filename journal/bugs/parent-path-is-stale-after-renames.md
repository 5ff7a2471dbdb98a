# A path with `..` can fail with `ESTALE` after or during a rename of a directory above it

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/plain_use/inner_parent_after_a_remote_move_and_a_local_mv`, `TestScenarios/plain_use/inner_parent_after_a_remote_move_and_a_local_move_of_a_file`, `TestScenarios/plain_use/inner_parent_during_local_moves`

A regression of b8ca5e6: `followMove` fails every relative path with `..`, whether or not it leaves the moved directory.
