# A call that is in progress when its peer dies fails with `ECONNABORTED` instead of `ENOTCONN`

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** `TestScenarios/waiting_changes/call_in_progress_gets_enotconn_when_its_peer_is_killed`

It concerns tasks and mounts alike. When the last descriptor of a FUSE connection closes, the kernel itself ends every queued request with `ECONNABORTED`.
The call fails either way, and loses nothing more.

No fix was attempted. A second process that keeps the descriptor could answer those requests with `ENOTCONN` when only the peer dies.
