# After a crash of the peer, `fsync` and `close` of a log succeeded although its appends were lost

- **Status:** fixed
- **Rank:** 1
- **Found by:** two independent testers (models), before any release
- **Test:** `TestScripts/a_sync_or_close_of_a_log_fails_once_if_its_appends_are_lost` and `TestProgramsOutliveReloadsAndKills` in test/reload

**How it showed.** A program wrote a line to `000003.log` and synced it, in a loop, as a database does. After 9 kills, 3 of 971 synced lines were missing, and no call had failed. Only `conflicts` listed the gap.

**Cause.** A log stays writable after a crash, so its handles had no failure, and the next process had no pending appends to save. The random test excused every line since the last sync before a kill.

**Fix.** A file's journal record names each process and handle with pending appends. After a crash, the next `fsync` or `close` by each pair fails with `EIO`, also if the appends did commit.
A first fix gave one error to each process. Six threads with descriptors of their own then still lost 5 of 7,663 synced lines in 12 kills. Threads that share a descriptor share its error, as on a local disk.
With an error for each pair, they lost none of 18,409 in 36 kills. The test excuses only the lines before such a failure. The cost: a program that checks the `close` of its standard output now exits with an error after such a gap.

**The same for `link` and `rename`.** Both acknowledge their caller's writes, and both succeeded after those were lost, with the file's earlier content. They now fail until the writer has closed
the descriptor (`TestScripts/a_writer_cannot_link_or_rename_a_file_whose_writes_are_lost`).
