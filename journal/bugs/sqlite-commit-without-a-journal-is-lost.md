# A kill loses the only unsynced commit of an exclusive SQLite connection with `journal_mode=MEMORY` or `OFF`

- **Status:** open
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_limits/sqlite_commit_without_a_journal_file_survives_a_kill`

With `locking_mode=EXCLUSIVE` and `synchronous=OFF`, a process commits once and is killed. The row is gone, and the bytes are in `pumalo conflicts`. A local disk keeps it.
[Several commits](sqlite-commits-without-a-journal-are-withheld.md) are kept, if the first of them begins with the header. It does not if it has outgrown SQLite's cache, or if it adds no page and follows a saved commit under the same lock.

Such a commit is only writes. The peer gets the same requests from an ordinary connection with `journal_mode=MEMORY` that is killed within its commit, before the sync.

Publishing in this case too was built, landed, and passed the test. It was undone: an independent tester (a model) got a torn database from 20 of 20 such ordinary connections, where the older version had stayed whole.
Waiting for a second without a write was undone too: it tore the database of a process that was stopped within its commit, and of one whose peer was paused.
Not tried: reading from `/proc` whether the kill has interrupted a write.
