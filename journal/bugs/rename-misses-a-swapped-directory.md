# The Go client's `Rename` replaced an unread file after a swap of directories, or once the read had left retention

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestRenameRefusesAnUnreadFileOfAnotherDirectory` and `TestRenameRefusesASaveThatHasExpired` in test/endtoend

After the client's read, a colleague moved another directory to the path or retargeted a symlink on it, and that directory had an older file of the client's user. Or a colleague's save, which the user
had then copied to a new file as vim does, had expired. `Rename` succeeded.

[The check](rename-misses-a-save-behind-a-new-file.md) took any version of the user's for a save since the read, any version that preceded the read for the one that was read, and a log that had ended for a complete one.

Now the version that took the name must be newer than the read, an older one must be the very file that was read, and the read's commit index must still be retained.

Cost: one more query of the ring for each new file on the path. `Rename` also fails if the user has swapped the directories, or has created the file again after a read that has since expired. Reading the path again clears that.
