# Before Linux 6.15, a killed process's writes to a mapping can be published

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing [killed mappers](killed-mapper-is-published.md)
- **Test:** `TestScenarios/mappings/killed_mapper_publishes_nothing_without_an_exit_status`

The process has closed its descriptor, the kernel has written back every dirty page before the kill, and the parent collects it before the peer handles the release. The partial content becomes a version; the old one stays in history.

That release is the only request of such an exit, and the kernel does not wait for it. `/proc` has then lost the exit status, and a pidfd keeps it only from Linux 6.15 on.

Withholding the writes when the status is unknown was rejected: a normal exit looks the same, and would lose its work. The kernel's process connector reports every exit status, but needs root on these kernels and
drops events under load; it was not built.
