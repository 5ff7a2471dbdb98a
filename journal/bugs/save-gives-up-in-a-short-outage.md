# A save gave up after 4 s of an outage and lost its bytes, and blocked reads while it waited

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestChangesWaitThroughAnOutageAndBlockNoRead`, `TestSaveThatOutlastsTheTimeoutIsListedWithItsContent` in test/posix

The commit failed once the ring was known to lack a majority, and the kernel held the directory's lock meanwhile. A change now waits for `timeout`, detached from that lock, and refused bytes are spooled on the local disk until they can be listed. See [waiting saves](../waiting-saves.md).

Cost: a new [spool format](../../docs/formats/spool.md).
