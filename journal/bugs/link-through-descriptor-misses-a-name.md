# `linkat` of a descriptor can get `ENOENT` after a local rename over the file has raced with another workstation's `link`

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownIssuesOfTheMount/link-through-descriptor-misses-a-name` in test/posix

A process has a file open and renames another over it, while another workstation gives it a second name. `linkat` with `AT_EMPTY_PATH` then fails although the file has that name: in 71 of 150 deliberate races. After an `fstat` it has the right link count.

The kernel subtracts one from the count that its lookup got, and refuses a count of zero without a request. No notification sets a link count.

Tried: after such a rename, a thread of the peer refreshed the count with `statx` through `/proc/PID/fd`. It can start only when the rename returns, and lost the race with the caller: 82 of 150 still failed.
Reporting a higher count to a rename's lookup would show it to every `stat`, and hide the deletion from `inotify`.
