# A path with `..` can fail with `ESTALE` after or during a rename of a directory above it

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/plain_use/inner_parent_after_a_remote_move_and_a_local_mv`, `TestScenarios/plain_use/inner_parent_after_a_remote_move_and_a_local_move_of_a_file`, `TestScenarios/plain_use/inner_parent_during_local_moves`, `TestOnlyAPathThatLeavesAMovedDirectoryFails` in test/posix

A regression of b8ca5e6: `followMove` failed every relative path with `..`, whether or not it left the moved directory. It also compared the
kernel's parent with a node that it had read on the other side of a local rename.

It now finds the depth of the path's start below the moved directory, and fails only a path that ascends further. Before it fails, it reads the directory
again while no local rename between directories runs.

Cost: where the kernel has refused a move, a path with `..` searches the cached entries below that directory. The path is judged by its text, so a symlink
that ascends is not noticed. A path that leaves the directory still gets `ESTALE` until the process enters it by its new path.

An older gap, after a rename by the thread that works in the directory, [has been fixed too](parent-is-old-after-own-rename.md).
