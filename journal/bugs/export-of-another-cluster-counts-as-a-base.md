# A repeated `import --overwrite` of another cluster's root directory could replace a later save of a file directly in it

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/foreign_exports/repeated_import_into_a_new_cluster_keeps_a_later_save`

A fetch record named a directory and a commit index, but no cluster, and the root directory has the same identity in every cluster. So a save in the new cluster counted as fetched if its index was below the export's.
The record's own commits had the same fault in any directory. [A check against the current index](publish-trusts-a-trial-rings-export.md) held only until the new cluster's index had passed the export's.

The record now has the cluster's ID, which derives from the authority's key and so survives a restore of the ring. Another cluster ignores the record, and leaves it as it is until it exports into that directory.
Its peer [keeps its own](import-writes-to-its-source.md), so the import can be repeated.

Cost: 9 bytes. A record that an earlier release wrote has no ID, and counts for the first cluster that updates it, as before.
