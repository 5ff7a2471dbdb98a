# A second publish of over about 5,450 files with few changes always failed

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commits/publish_of_one_changed_file_among_6000`

It exited 1 with "ring.CommitAfterReceipts request of 288184 bytes exceeds the limit".

Each unchanged file is a condition of 48 bytes. A change with few new blocks is sent before they are synced, by a method that has no bulk form. A transaction of over
128 KiB now waits for its blocks and takes the ordinary path, which costs it one round trip.
