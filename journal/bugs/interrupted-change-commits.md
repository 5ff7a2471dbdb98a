# A waiting `mkdir` or `chmod` returned `EINTR`, and its change committed

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/waiting_changes/interrupted_mkdir_is_not_committed`

It took a handled `SIGINT`, `SIGTERM` or `SIGHUP` during a call that had waited over 0.5 s. Release 0.2.0 did not have it.

The kernel walks the paths of a [waiting change](../waiting-saves.md) again, and the signal canceled a request of that walk, which knew nothing of the change. Such a request now cancels the change too,
and returns `EINTR` only if that has had no effect, and otherwise `EIO`. No cost.
