# A repeated `import --overwrite` of another cluster's root directory can replace a later save of a file directly in it

- **Status:** open
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/foreign_exports/repeated_import_into_a_new_cluster_keeps_a_later_save`

A fetch record names a directory and a commit index, but no cluster, and the root directory has the same identity in every cluster. So a save in the new cluster counts as fetched if its index is below the export's.
The replaced version stays in the history.

[A check against the current index](publish-trusts-a-trial-rings-export.md) was built and kept. It holds only until the new cluster's index has passed the export's, as the test shows. A fix needs the cluster's ID in each base of the record, and there was no time for that.
