# A copy from an open file under `.pumalo/at/` failed at the target's `close` once that tree had expired

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/expired_sources/copy_from_an_open_file_of_an_expired_tree_is_saved`

`copy_file_range` succeeded, and `close` failed, although an open descriptor keeps its version.

The copy shares blocks, so its commit requires that the source's commit index is still retained. The descriptor keeps only the version, and only until its own `close`.

The kernel now copies the bytes if that index has expired or is in the last eighth of the retention period. A snapshot beyond that period still shares its blocks.

Cost: two or three reads of one ring member for each such call, and a transfer of the data for sources that are about to expire.
