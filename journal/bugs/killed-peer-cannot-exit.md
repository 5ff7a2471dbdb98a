# A peer that is killed while it drops the pages of a file can fail to exit

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** none: the failure leaves a process that cannot be killed

A thread that drops pages waits uninterruptibly for their READ, and keeps the FUSE connection open, so that READ is never answered.

A root peer has a child process abort the connection. That does not help an ordinary user's peer, or one whose whole control group is killed; `umount -f` ends it.
Any process that sends the notification holds the connection, so a helper would hang instead. No further fix was tried.
