# A commit is lost if every ring member reboots, two of its three disks were rolled back, and the third stays away

- **Status:** no fix exists
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestMemberThatLostACommitDoesNotOutvoteIt` in internal/ring covers one rolled-back disk

Found by reading. A commit is on three of five disks. With two of those rolled back across a reboot, four members run, and each has a disk that it could rightly have had before the
commit. Nothing that they hold differs from a history without it. Refusing to continue would mean waiting for all five members after every power cut, so one dead member would stop
the ring. A member that is restored together with its memory is the same case: it has no sign of the rollback.

Both are beyond the failures that the [guarantees](../../docs/guarantees.md) cover.
