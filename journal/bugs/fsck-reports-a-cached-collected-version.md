# After a ring restore, `fsck` reports a collected old version whose root block the peers have cached

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/collected_history/fsck_passes_over_a_collected_version_that_every_peer_has_cached`

[The exception for such versions](restore-lists-collected-history.md) needs a continuous member to deny the root block. A peer that has it in its cache sends it instead, and `fsck` then finds no stored copy. A purge's mark can fail alike on a large file.
It ends when the version expires again, or the caches are emptied.

No fix was tried. An answer to a read does not say whether it came from a store. Taking a block without a stored copy for deleted would also pass over one whose holders are only absent.
