# A crash during a log truncation made a ring member reject its intact log

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestInterruptedTruncationLeavesAValidLog` in internal/ring/raftlog

`Open` failed with "invalid record of type 3". A member of a larger ring fetched the log again; the only member of a ring lost its unflushed commits.

Truncation chose a valid new first segment, but removed the older ones oldest first. A crash in between could leave, as the first, a segment that replaces entries
of its predecessor, as on a restarted former leader.

The newest obsolete segment is now removed first, and the directory synced, so that `Open` ignores all before the gap. It costs one directory sync for each
truncation, off the commit path.
