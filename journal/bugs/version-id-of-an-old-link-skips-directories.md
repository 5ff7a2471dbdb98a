# A known version ID opened a hard link in a private directory, if 0.2.0 had made it and `pumalo du` had not run since the upgrade

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestVersionOfALinkFromFormatLevel2NeedsAReachableNameAfterTheUpgrade` in internal/quota

Below format level 3 a file with several names [records no directory](../file-locations.md), so a read by version ID checks only its modes. The count of `pumalo du`, or of a quota, records those directories at level 3, but nothing started one.

The peer that schedules the collections now runs that count once, within a minute of level 3, and notes its end in the ring. It starts no accounting.

The gap remains during the upgrade and that count, because an earlier peer would not maintain the directories. Refusing such an ID meanwhile would fail permitted readers, against P4, and searching for the names would walk the whole tree in a read that must work without the ring.

Cost: one to three walks of the retained tree in a cluster's life, during which no collection starts, and one more version of each such file. A permanent `usage/links-recorded` record, which earlier releases ignore.
