# SQLite got an I/O error beside an idle local reader of its database

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/shared_files/sqlite_commits_beside_an_earlier_reader`, `TestScenarios/shared_files/sqlite_commits_beside_a_later_reader`

After another workstation's commit, a connection's lock must move its pages to the current version. It [cannot while a reader without locks shares them](lock-and-reader-share-pages.md), and failed after 10 s. It had worked on 1b1435e, where that reader got a mix of versions.

The two now get separate kernel inodes. A reader that opens beside a connection repeats its open on a new inode. If the reader was first, its inode is hidden from lookups and the connection's open is repeated.
A connection is recognized by `O_NOFOLLOW`, which SQLite always sets, and the database by its header. That is read only when two such processes meet.

Doing so for every file that a process has locked was rejected: a monitor that keeps a file open would miss a local writer's changes, and so would a read-only mapping.

Cost: such a reader does not see later local commits until it opens the file again, and has its own page cache. A database that is still empty, a reader that opens beside a commit without a journal file, and an open that the kernel has already repeated once share the pages as before.
