# `make` on another workstation can keep a stale target, if the writer of its source has called `fstat` and closes much later

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownLimitsOfSaves/time_that_the_writer_has_seen` in test/posix

A writer writes, calls `fstat` and waits. `make` elsewhere builds from the old version. The writer's `close` then saves the new one with the time that it saw, which is older than the target. [Without the `fstat`](save-is-older-than-its-commit.md) the save has the time of its commit, and only a build that starts during that commit is affected.

On a local disk the time that `fstat` gave after the last write is final. `git` records it, and `tar` failed while the times of appends still moved. `make` needs a time after the commit, and a file has one modification time.

Tried: a save got the time of its commit if that came over a second after the last write. With a wait of 1.5 s the source was then newer than the target, but its time differed from the one that its writer had seen,
also with no other workstation involved. With no wait the test still failed. It was not kept, because it breaks the behavior of a local disk on one workstation for a part of this bug.

Tried: using the commit's time only if the old version may have been used meanwhile. No node records a read: the leader forgets a lease when it ends, and learns of one only after the root block, which has the time, is hashed.
So the attempt took any commit between the `fstat` and the `close` as the sign, at the price of one ring read for such a rewrite. Five runs of each case on a local cluster:

| Between `fstat` and `close` | The time should move | It moved |
|---|---|---|
| Another workstation builds into the tree | Yes | 5 |
| It builds onto its local disk | Yes | 1 |
| It makes an unrelated commit | No | 5 |
| The same workstation makes one | No | 5 |
| Nothing | No | 0 |

A studio always has unrelated commits, so this is the first attempt again, and it was not kept. A fix needs the leader to watch the pointer from the `fstat` on, through failovers and standbys.
