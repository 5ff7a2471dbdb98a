# Without a ring majority, a peer showed a snapshot that it had seen deleted

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestLaggingMinorityShowsNoSnapshotThatThePeerHasSeenDeleted` in internal/history

The surviving members lacked the deletion. A peer recorded only the snapshots that it saw, so one that it had seen missing was listed and readable again, and so was the name of
one that it had deleted itself.

A peer now remembers its last listing under each prefix, and leaves out what a later listing lacked.

Two limits stay. A deletion that the peer never saw is on no machine that it can reach. And reads of what the missing commits changed fail, with about 1 in 8,000 others for
each change: an error and not a wrong answer, in exchange for a table of fixed size.
