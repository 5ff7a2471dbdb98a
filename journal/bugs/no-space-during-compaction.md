# Writes got `ENOSPC` after space had been freed, while a compaction ran

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestFullStoreKeepsReserveAndRecovers` and `TestCompletelyFullFileSystem` in internal/blockstore

4 of 150 test runs failed, and the test had been changed to retry its puts for a minute.

Compaction takes space before it releases more, and a put was refused at once. It now waits while a compaction is due. The test no longer retries.

Cost: on a full store that is compacting, a refusal comes up to 5 s later.
