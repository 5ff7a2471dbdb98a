# A version stayed readable after its file was moved into a private directory, if over 2,000 saves by rename came between

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestMoveIntoAPrivateDirectoryCoversThousandsOfSavesByRename` and `TestLineageIsFollowedThroughARenameAndLaterSaves` in internal/namespace

Nothing led from a replaced file to the present one but the history of its directory, one save at a time. After 2,080 steps the check took the file that has the name now, and so missed one that was renamed or moved.

| Option | Result |
|---|---|
| [No limit](former-owner-reads-an-often-saved-file.md) | A first read of a version that had been replaced 4,882 times took 6.3 s, so one of about 24,000 times out |
| Refuse at the limit | Breaks P4 |
| A pointer from each lineage to its present file | Rejected: one more pointer in every save by rename, and a format level |
| A lineage in each file, and a search | Built |

A file that replaces another inherits its lineage, in a hidden extended attribute that earlier releases keep and do not show. Whether a name's file has a given lineage changes once, so the check bisects the commit indexes
for the last such file, and goes on from there. It looks at the newest tree first, which settles a file that has not moved.

Cost: 32 bytes in the root of each file that has replaced another, and no round trip. `diff` on an earlier release can list a replacement by equal content as a change of attributes.
The skip by name remains for saves without a lineage: those of an earlier release, and those that first move the old file to a backup name. So it does after eight searches for one file.
