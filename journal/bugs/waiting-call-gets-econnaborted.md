# A call that is in progress when its peer dies fails with `ECONNABORTED` instead of `ENOTCONN`

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** `TestScenarios/waiting_changes/call_in_progress_gets_enotconn_when_its_peer_is_killed`

It concerns tasks and mounts alike. When the last descriptor of a FUSE connection closes, the kernel itself ends every queued request with `ECONNABORTED`.
The call fails either way, and loses nothing more.

**Failed attempt.** A child process kept the descriptor. At the peer's death it had the kernel send the open requests again, which needs Linux 6.9, and answered with `ENOTCONN` for up to a second.

| Twelve callers in each row | `ECONNABORTED` before | With the child |
|---|---|---|
| One call that waits | 12 | 0 |
| A call that is repeated without pause | 12 | 12, when the child closed the descriptor |
| One call that waits, and the child is killed too | 12 | 12 |

It was dropped: it only moves the last close, so programs must still expect that error, and it costs a process for each mount.
