# Every local user could get a copy of the whole program with `CAP_SYS_ADMIN`

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model), by reading
- **Test:** `TestKeptLauncherHasNoEffectAfterARestart`, `TestPeerMountsOnlyWhatTheCallerMayReachInTheTree` in test/tasks

The task launcher was the program itself with a file capability, which only two of its code paths dropped. It is now about 100 instructions that copy the mount namespace once, for one open request of a running peer. The peer makes the mounts. See [task views](../task-views.md).

Cost: version 2 of the task socket. On architectures other than amd64 and arm64, tasks use a user namespace.
