# A process that mapped nothing became the author of another's mapped writes, and a killed LMDB writer emptied its database

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/mappings/save_is_stale_after_a_read_write_close_beside_another_users_mapping`, `TestScenarios/mappings/opener_without_a_mapping_does_not_publish_a_killed_mapper`, `TestScenarios/mappings/mapped_save_beside_an_idle_opener_publishes_no_zeros`, `TestScenarios/mappings/parent_keeps_mapped_writes_when_its_writing_child_is_terminated`, `TestScenarios/mappings/close_saves_the_mapped_writes_of_a_program_that_inherited_the_descriptor`, `TestScenarios/mappings/lmdb_keeps_synced_commits_when_its_writer_is_killed_beside_a_read_only_process`

Most of these came with [the fix for mapped writes](mapped-writes-go-to-the-wrong-owner.md), which took every read-write handle for a mapper and nothing else.

| How it showed | Fix |
|---|---|
| An idle opener's `close` advanced its base past another user's bytes, so its stale save overwrote them, and the real writer was refused | The version is that of a known mapper: one through whose handle a page came, or whose mapping `/proc` shows |
| An idle opener published a killed mapper's half | Pages that the killed process's exit has sent are abandoned if no live process maps the file |
| A truncating mapped save committed zeros first | The pages join a set that empties or only sizes the file |
| A child's death failed its parent's `msync` | A live mapping keeps the set |
| A program that mapped an inherited descriptor saved nothing at its `close` | Any close acknowledges, unless the opener maps the file too |
| LMDB's lock file kept a killed writer's transaction number beside a read-only process, while its data file lost that transaction | A killed writer is published if another process with the file open shares its record lock on a mapped file |

**Cost.** A death beside mapped writes reads the mappings of every process. On a file that has been mapped, `close` and `fsync` read their caller's.
