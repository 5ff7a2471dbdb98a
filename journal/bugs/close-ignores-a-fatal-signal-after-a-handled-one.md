# A `close` that waited for the cluster ignored a fatal signal after a handled one

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestOnlyAnUnhandledPendingSignalIsFatal` in internal/process

With the ring paused, a process in `close` got a handled `SIGUSR1` and then `SIGINT` with its default action. It ended 26 s later, at `timeout`,
and without the first signal after 0.02 s. d4a30f0 behaved alike. A timer's `SIGALRM` or a `SIGCHLD` would do the same.

The peer looked only for a pending `SIGKILL`. The kernel substitutes that for a fatal signal only if a thread has no other signal pending, and never for `SIGQUIT`.

A pending termination signal that the process neither handles nor ignores now counts too, unless the process is traced.

Cost: three more fields of the same `/proc` file.
