# A peer that is killed while it drops the pages of a file can fail to exit

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestPeerThatIsKilledWithItsChildrenExits` in test/posix

A thread that drops pages waits uninterruptibly for their READ, and keeps the FUSE connection open, so that READ is never answered.

The [keeper](../keeper.md) sends those notifications, so a killed peer exits, whoever runs it. If the keeper is killed too, as with its whole control group, it hangs instead; `umount -f` ends it.
Any process that sends the notification holds the connection.

**Dropped attempts.** A child that kept the descriptor and answered the open requests ended the hang without `umount -f`, but not when it was killed too.
A thread with a descriptor table of its own and a cloned FUSE descriptor sent the notification, so that the death of the other threads ended every request that they had read. The test then passed 5 of 5 times.
That was not kept: each drop of pages, also an append's, would start a thread, copy the descriptor table and open `/dev/fuse`, beneath a Go runtime that assumes one table. By the kernel's design, a READ that was still unread at the
kill would hang as before; a run to confirm that gave no result.

An ordinary user could write to the connection's `abort` file in `/sys/fs/fuse/connections`. That was not built, because `/dev/fuse` was closed to such users on the test machine.
