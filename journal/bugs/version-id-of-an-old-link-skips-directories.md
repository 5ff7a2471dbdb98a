# A known version ID opens a hard link in a private directory, if 0.2.0 made it and `pumalo du` has not run since the upgrade

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestVersionOfALinkFromFormatLevel2NeedsAReachableName` in internal/namespace

Below format level 3 a file with several names [records no directory](../file-locations.md), so a read by version ID checks only its modes. The reader must have learned the ID while they could reach the file.

The count of `pumalo du`, or of a quota, records those directories at level 3, and the check then applies. Two fixes for the time before were rejected on paper. Refusing such an ID would fail permitted readers, against P4, and
also `get` and `export` by path, which read content by ID. Searching for the names would walk the whole tree in a read that must work without the ring.
