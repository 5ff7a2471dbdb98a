# A killed process's partial writes to a mapping were published if its parent collected it at once

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/writes/killed_mapper_publishes_nothing_when_reaped_at_once`

**How it showed.** A process mapped a file, closed the descriptor, wrote and was killed. The partial content became the current version in 10 to 25 of 30 tries.

**Cause.** Only the asynchronous release follows such a death, and by then `/proc` no longer had the process.

**Fix.** The peer checks the opener as each page is written back, which the exit waits for. It also takes a pidfd at the first such page, which keeps the exit status.

**Cost.** One read of `/proc` for each write-back after a `close`. Before Linux 6.15 a pidfd has no exit status, so [the race remains](killed-mapper-on-older-kernels.md) if every page was written back before the kill.
