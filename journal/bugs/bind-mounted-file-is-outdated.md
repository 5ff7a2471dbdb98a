# A bind mount of one file can show a size and time that are a second old

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/writes/bind_mounted_file_is_current_right_after_its_reader_has_read_it`

While the caller had a descriptor of a bind-mounted file, `stat` and `cat` by that path gave the old version for any time. The kernel looks up no name for a bind mount, and the inode has one size and one page cache for the path and its descriptors.

A `stat` that reaches the peer now gets the current version (`TestScenarios/writes/bind_mounted_file_is_current_while_its_reader_has_it_open`). The peer sends a notification before its reply, so that the kernel passes that on without
taking over the size, which would truncate the reader's pages. An `open` fails with `ESTALE`: `fstat`, `sendfile` and mappings of the new descriptor would use the old one's size and pages.

`stat` can still be answered from the kernel's cache, for 10 ms after the file's own path was used, or 1 s while the file is open. Those attributes were cached by another call, which does not show that a bind mount exists.

**Attempt.** Zero timeouts for all files pass the test and test/posix. But they made an in-place save change the inode number: a reader's second `fstat` then counts as the sign of a follower.
Counting only calls that are a second apart repaired that. In three runs each on a busy machine, a `stat` then took 36 to 50 µs instead of 19 to 27, and a cached 4 KiB read 13 to 20 µs instead of about 1.
That version is not included. It changes every `read` and `stat` on the mount, and there was no time to run the suites on it or to have it tested independently.
