# `..` led to the old parent after another workstation had moved the working directory

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/clients/parent_of_a_remotely_moved_working_directory`, `TestScenarios/clients/former_parent_moves_into_a_remotely_moved_directory`

In a directory that a colleague had moved from `wip` to `final`, `rm -r ../cache` deleted `wip/cache`.

The kernel resolves `..` from its own entry, which only a lookup of the new name moves.

It checks the search permission first. When that GETATTR finds another parent, a thread of the peer looks up the new path in its own mount, and the
GETATTR waits for that (internal/mount/moved_directory.go). If the kernel refuses the move, a relative path that leaves the directory through `..` gets `ESTALE`.

Cost: the first call in a moved directory lists its ancestors, and waits for at most 2 s.
