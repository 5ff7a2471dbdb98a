# `open` of an existing path failed with `ESTALE` after another workstation had moved a directory of it

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/histories/open_by_path_after_remote_moves_beside_local_renames`

Beside unrelated local renames, 6 of 240 reads through a moved directory's new path failed.

The kernel moves an entry only if it gets its rename lock at once, and repeats a walk only once. The fallback to a new inode on the second attempt
tracked one thread and one directory.

It now tracks each thread until one of them proves the move, and a call that has used its repetition gets a new inode for every further moved directory.
Cost: `getcwd` does not follow a directory that got a new inode.
