# The Go client's `Rename` replaced an unread save, if a new file of its own user had the name

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestRenameRefusesATargetThatWasSavedSinceItsRead` in test/endtoend

After the client's read, a colleague saved the file, and the client's user then saved it as vim does, by a rename to a backup and a new file. Or the colleague ran `rm F; ln F.own F` with a file that the user had written. `Rename` succeeded.

[The check](rename-replaces-unread-version.md) followed the versions of the current file. A new file has no link to the one that had its name, and a guess told a move from a change of attributes.

Where those versions end without reaching the read, the peer now reads the log of the path back to it. Every save there, and every version that took the name, must be the user's. The guess is gone.
A read that finds no file now returns a commit index, because earlier files of that name must not count.

Cost: in that case, a read of the versions that the directories on the path have had since the read. `Rename` now also fails if the user has removed the colleague's save and created the file again; reading it again clears that.
A file that the user wrote since the read counts as their own also if a colleague has moved its directory to the path.
With an earlier client or peer, a read of an unused path covers only the time since the last removal.
