# On Linux 6.1, a reader's `close` waits for a local process whose `write` or `fsync` of that file waits for the cluster

- **Status:** open
- **Rank:** 3
- **Found by:** a developer (a model), with `tools/test-on-linux-6.1`
- **Test:** `TestReadersCloseDoesNotWaitForASync` in test/posix, an expected failure

The reader gets its bytes. Its `close` then waits until the other call ends, which during an outage is up to `timeout`. `dd` closes a duplicate first, and so waits before it reads.
Other files, other workstations and tasks are not affected. Linux 7.3 does not wait, and no kernel in between was tested. The source of `fuse_flush` lost the lock before 6.18, so the other tests require a prompt `close` from that version on.

The reader's stack ends in `fuse_flush`, before any request. That takes the inode's lock, which the kernel holds during a WRITE and an FSYNC.

| Option | Result |
|---|---|
| `FOPEN_NOFLUSH` for readers | Not built. The FLUSH [ends record locks](late-release-ends-a-newer-lock.md), and the kernel decides at the open |
| An inode of its own for each reader | Not built. Local processes would not see each other's writes |
