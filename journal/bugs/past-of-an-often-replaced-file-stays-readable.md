# A version stays readable after its file is moved into a private directory, if over 2,000 saves by rename came between

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestMoveIntoAPrivateDirectoryCoversThousandsOfSavesByRename` in internal/namespace

Nothing leads from a replaced file to the present one but the history of its directory, one save at a time. After 2,080 steps the check takes the file that has the name now, and so misses one that was renamed or moved.
A `chmod` or `chown` under the same name applies. The files of one listing share 2,048 of those steps; opening one checks it by itself.

[The limit was raised](former-owner-reads-an-often-saved-file.md) from 32. A build without it was measured on a busy local cluster of five peers: a peer's first read of a version that had been replaced 4,882 times took 6.3 s, and one of 2,553 times 3.1 s.
At that rate the read times out after about 24,000 saves, against P4, and a status file that is replaced every second has 170,000 in retention. So that was dropped.
Refusing at the limit breaks P4 too. A fix needs a stored identity that saves by rename pass on, with a pointer to its present file.
