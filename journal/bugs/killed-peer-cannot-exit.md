# A peer that is killed while it drops the pages of a file can fail to exit

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestPeerThatIsKilledWithItsChildrenExits` in test/posix

A thread that drops pages waits uninterruptibly for their READ, and keeps the FUSE connection open, so that READ is never answered.

A root peer has a child process abort the connection. That does not help an ordinary user's peer, or one whose whole control group is killed; `umount -f` ends it.
Any process that sends the notification holds the connection, so a helper would hang instead.

An ordinary user could write to the connection's `abort` file in `/sys/fs/fuse/connections`. That was not built, because `/dev/fuse` was closed to such users on the test machine. A separate FUSE descriptor for the
notification does not help: the blocked thread keeps the whole descriptor table, and the kernel ends unread requests only with the last one.
