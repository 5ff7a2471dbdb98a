# `pumalo run` failed if it started during a reload of the peer

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestTasksStartDuringReloads` in test/tasks

Eight loops of `pumalo run -- cat FILE` beside 12 reloads had 39 failures in 483 starts, and 43 in 550 with d4a30f0. With the first two fixes below they had none in 729. The test then found the third cause.

| Cause | Fix |
|---|---|
| The peer cancelled starts whose callers had executed the launcher, and could not ask again | `PauseStarts` lets them finish before the handover, and delays later ones |
| It closed connections before its socket, so the one retry reached the same process | The socket goes first |
| The socket vanished while the caller compared it with the sources of mounts | The caller repeats that |

Cost: a stopped caller, or a start that waits for the ring, delays each attempt of a reload by 5 s, and then fails as before. A crash of the peer also still fails the starts in progress.
