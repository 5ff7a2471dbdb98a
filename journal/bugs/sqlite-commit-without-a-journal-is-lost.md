# A kill within a second of its only unsynced commit loses that of an exclusive SQLite connection with `journal_mode=MEMORY` or `OFF`

- **Status:** open
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_limits/sqlite_commit_without_a_journal_file_survives_a_kill`

With `locking_mode=EXCLUSIVE` and `synchronous=OFF`, a process commits once and is killed at once. The row is gone, and the bytes are in `pumalo conflicts`. A local disk keeps it.
[Several commits, or one that is a second old](sqlite-commits-without-a-journal-are-withheld.md), are kept. If the connection changes these pragmas under its lock, that holds only from the next commit that writes the header, as one that adds a page does.

Such a commit is only writes. The peer gets the same requests from an ordinary connection with `journal_mode=MEMORY` that is killed within its commit, before the sync.

Publishing in this case too was built, landed, and passed the test. It was undone: an independent tester (a model) got a torn database from 20 of 20 such ordinary connections, where the older version had stayed whole.
Not tried: reading from `/proc` whether the kill has interrupted a write.
