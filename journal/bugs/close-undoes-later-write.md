# A `close` undid a later write of the same user that was saved already, which could destroy an SQLite database

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/applications/sqlite_wal_database_stays_valid_after_a_truncating_checkpoint`, `TestScenarios/applications/close_of_the_creator_keeps_tiles_of_worker_processes`, `TestScenarios/writes/close_of_second_descriptor_publishes_no_mix_of_old_and_new`, `TestScenarios/writes/acknowledged_append_survives_two_in_place_writers`, `TestScenarios/writes/acknowledged_append_survives_a_truncating_save_beside_a_reader`, `TestScenarios/writes/write_through_truncating_descriptor_keeps_an_append_that_it_has_read`, `TestScenarios/writes/fallocate_survives_an_earlier_ftruncate_through_another_descriptor`, `TestScenarios/mappings/close_after_an_earlier_truncation_keeps_a_later_truncating_save`, `TestModel` in internal/openfile

**How it showed.** A program sized its output, its workers saved their tiles, and its own `close` put the zeros back. After
`PRAGMA wal_checkpoint(TRUNCATE)`, one connection's `close` emptied the log under the others. A synced append or an
`fallocate` vanished at the `close` of an earlier writer. Every call succeeded, and `conflicts` was empty.

**Cause.** A save advances the base of the same user's other unsaved changes, so they are not stale. They then had to leave the saved bytes
alone, but did not if they began with a truncation to zero, were on another kernel inode, or met an append or an allocation.
A descriptor opened with `O_TRUNC` also continued its own last version although its base had moved on.

**Fix.** Overlapping changes of one file get sequence numbers, across all of its kernel inodes. After each save, the other unsaved changes
give up the ranges that were written later; one that replaces the whole file copies those bytes instead, and so stays whole. Only of two saves
of the whole file does the last one still win. An append is committed at the saved end and shown at the end of the view, so each unsaved change of the size
writes it again at that offset and clears the first copy. A `close` or `fsync` first saves the process's truncations through its other
descriptors. The connections of a WAL database share their changes after a truncation too.

Making a truncating save stale after such an append was rejected: shells ignore that error, so `command > file` would lose its output.
The model test then found an append twice in a file, when two inodes each had a copy; the second save now clears the other copy.
A tester then found that a mere `ftruncate(0)` still emptied a later whole save on the same inode, and that `fallocate` brought back bytes which another process had cut off. Both are fixed.

**Cost.** A worker's save still lands on the old content until the process that truncated the file saves.
