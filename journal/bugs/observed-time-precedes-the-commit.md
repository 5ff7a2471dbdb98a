# `make` on another workstation can keep a stale target, if the writer of its source has called `fstat` and closes much later

- **Status:** no fix exists
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownLimitsOfSaves/time_that_the_writer_has_seen` in test/posix

**How it shows.** A writer writes, calls `fstat` and waits. `make` elsewhere builds from the old version. The writer's `close` then saves the new one with the time that it saw, which is older than the target. [Without the `fstat`](save-is-older-than-its-commit.md) the save has the time of its commit, and only a build that starts during that commit is affected.

**Why no fix exists.** On a local disk the time that `fstat` gave after the last write is final. `git` records it, and would hash each file again if it moved; `tar` failed in that way while the times of appends still moved.
`make` needs a time after the commit, which is not known at the `fstat`, and a file has one modification time. Publishing at the `fstat` would publish a killed writer's partial file.
