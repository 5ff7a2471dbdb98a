# `msync` succeeded and saved nothing, and LMDB lost commits, when several processes had a file open

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/writes/msync_saves_while_another_user_maps_the_file`, `TestScenarios/writes/close_saves_the_mapped_writes_of_a_forked_child`, `TestScenarios/writes/mapping_reverts_no_save_after_another_writer_was_killed`, `TestScenarios/applications/lmdb_keeps_commits_after_a_worker_is_killed`, `TestScenarios/applications/lmdb_keeps_commits_of_two_users`, `TestUnsavedWritesBelongToTheirWriters` in test/posix

**How it showed.** A writer's `msync` returned 0 while its pages waited for an idle mapper, and were listed as that one's when it was killed. After a kill or
another user's exit, later processes got a second page cache, so LMDB's lock table existed twice. A mapping then wrote its outdated page over newer saves.

**Cause.** The kernel writes a page back through the handle that was mapped last, and the page became that handle's change.

**Fix.** A kernel inode has one set of mapped writes. Every read-write handle acknowledges it, as does a forked child that has unmapped the file and closes it.
It is abandoned only when the last of those handles belongs to a killed process. A page also has bytes that nobody changed, so the set is stale after any save
that its pages do not show. When a writer is killed while others have the file open read-write, its bytes are taken out of the view, and later opens share that view.
Leaving the view as it was would have split LMDB's data file in the same way as its lock file.

A set of its own for all mapped writes would publish zeros between `ftruncate` and the first page, so a file's only opener still has one set.
Recording only the bytes that differ from the view was rejected: it drops a write of the value that an outdated view already has.

**Cost.** A mapping on an outdated inode gets `ESTALE` also from the same user's save. A surviving mapper publishes a killed one's pages: see
[mapped-writes-have-no-author](mapped-writes-have-no-author.md).
