# gdbm lost confirmed stores on one workstation, because a non-blocking lock outlasted the holder that replaced the file

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestRepeatedLockAttemptRefusesARemovedFile` in internal/openfile

Four processes opened a database in turn, stored a key, and sometimes reorganized it. 49 to 51 of 60 stores remained, with no error. All did on a local disk.

A refused non-blocking lock is repeated for 126 ms, because the kernel reports a holder's last close late. A reorganization renamed a new database over the file and closed it meanwhile. The repetition then locked the removed file, whose writes are discarded.

A repetition now fails with `EAGAIN` if the file has no name. gdbm keeps its own race between its open and its first attempt, as on a local disk, though that attempt takes longer here.

Cost: a non-blocking lock of a removed file can get `EAGAIN` just after its holder's last close.
