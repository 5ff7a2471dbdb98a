# A stale save through a symlink that a colleague had retargeted replaced the new target, unrefused and unlisted

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/stale_names/stale_save_through_a_retargeted_symlink_is_refused`

An editor read `current/scene.blend`. A colleague saved `v2/scene.blend` and ran `ln -sfn v2 current`, and the editor's save replaced that version.

The kernel resolves symlinks, so the peer had a base only for `v1/scene.blend`. The lookup of a symlink now records it for the rest of that open, truncate, rename or unlink, and a base is also kept under each path through those symlinks.
A retargeted symlink then acts as a replaced directory does. Calls that only examine a path are left out, because a file manager would otherwise relate `v1` and `v2` by listing their parent.

An independent tester (a model) found two faults of the first version. It applied a symlink to the later calls of its process, which refused `v2/status` after a read of `v1/status`, and it listed a false conflict
when a reader replaced the symlink itself. The repair of those left out `truncate`, and no longer listed a save by rename onto a symlink that a colleague had retargeted; a process now
remembers which symlinks it has read through. All have cases in `TestScenarios/stale_names`.
The threads of a pool also evicted each other's symlinks, so their bound is now for each thread (`TestCallKeepsItsSymlinkBesideThoseOfOtherThreads` in internal/openfile).

Symlinks outside the mount send no request, and `/proc` does not show the paths of io_uring, so a save by those routes is checked only against its target.
So is one in a directory that an earlier call has resolved, by `realpath`, `chdir` or a descriptor: the process then names `v2/scene.blend` itself, which it has never read.
Cost: each lookup of a symlink reads the caller's system call from `/proc`. A name takes one more entry for each symlink, so a process remembers fewer files before its saves are only listed.
