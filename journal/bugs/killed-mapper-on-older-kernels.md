# Before Linux 6.15, a killed process's writes to a mapping can be published by a peer in a container, or before 6.6 by one that is not root

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing [killed mappers](killed-mapper-is-published.md)
- **Test:** `TestScenarios/mappings/killed_mapper_publishes_nothing_without_an_exit_status`, `TestScenarios/mappings/killed_mapper_publishes_nothing_without_a_pidfd`

The process has closed its descriptor, the kernel has written back every dirty page before the kill, and the parent collects it before the peer handles the release. The partial content becomes a version; the old one stays in history.

That release is the only request of such an exit, and the kernel does not wait for it. `/proc` has then lost the exit status, and a pidfd keeps it only from Linux 6.15 on.

On older kernels the peer now gets it from the process connector (internal/process/exit_watch.go). Each watch has a socket whose filter passes only that exit, so no event is dropped. `TestScenarios/mappings/killed_mapper_publishes_nothing_without_a_pidfd`
shows that on Linux 7.3 with `pidfd_open` disabled; it was not run on an older kernel. Cost: while such a mapping exists, the kernel runs that filter for each fork, exec and exit.

The connector serves only the host's PID, user and network namespaces, and before 6.6 only root. That leaves tracing the process, which would take it from debuggers and stop it at each signal.
Withholding the writes when the status is unknown was rejected: a normal exit looks the same, and would lose its work.

The scenarios run in a PID namespace, like a container, so the case without a pidfd is expected to fail there too. `TestExitWatchReportsAKillWithoutAPidfd` in internal/process guards the connector instead, and skips if it runs in a container itself. On the host, `cases/main.py` runs the whole case.
