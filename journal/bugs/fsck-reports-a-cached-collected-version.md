# After a ring restore, `fsck` reported a collected old version whose root block the peers had cached

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/collected_history/fsck_passes_over_a_collected_version_that_every_peer_has_cached`, `TestScenarios/administration/fsck_and_purge_succeed_after_restoring_a_backup_that_precedes_a_collection`

[The exception for such versions](restore-lists-collected-history.md) needs a continuous member to deny the root block. A peer that had it in its cache sent it instead, and `fsck` then found no stored copy. A purge's mark could fail alike on a large file.

The request that asks whether a block was deleted now tells the holders to ignore their caches. A continuous member must still deny the block, and the archive must lack it, so a block whose holders are only absent is not passed over.
The mark's exception for a refused save whose base was collected uses the same request.

Cost: one new field in the request. A peer of an earlier release ignores it, and answers from its cache as before.
