# A bind mount of one file can show an outdated size and time

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/writes/bind_mounted_file_is_current_while_its_reader_has_it_open`

While the caller had a descriptor of a bind-mounted file, `stat` and `cat` by that path gave the old version for any time. `stat` can also be 10 ms old after the file's own path was used.

The kernel looks up no name for a bind mount, and the inode has one size and one page cache for the path and its descriptors.

Such an `open`, and a `stat` that reaches the peer, now fail with `ESTALE` instead of answering wrongly. The current version cannot be shown: its size would truncate the
reader's pages. `stat` can still be answered from the kernel's cache, for 10 ms, or 1 s while the file is open. Zero timeouts would close that, at one more
request for every `stat` and every cached `read` on the mount; that was not tried.
