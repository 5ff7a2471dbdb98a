# Users could not read a restored snapshot's files that had since been deleted or saved by rename

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestUsersReadDeletedFilesInRestoredSnapshots` in test/backup

Those are the files for which one opens a snapshot. They failed with `EACCES`, also for their owner. The tests had compared snapshots as root.

The restore moves what the next tree lacks into a private directory, and deletes it there. A deleted file is judged by its last version, whose parent was that directory. Its identity now has a fixed suffix, and the search for the last
version skips those with a name in it. A public directory of displaced entries would have been simpler, but would have opened a file that was moved to a private directory before its deletion. Other deleted files cost no further request.
