# `publish` of an export from a trial of a backup silently replaced later saves

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/foreign_exports/publish_of_an_export_from_a_trial_ring_keeps_a_later_save`

The peers had returned to the original ring. The fetch record had the trial ring's commit index, which is far above the original's, so every version counted as seen. Only a restored ring checked for such an index.

An index above the current one now counts as no base on any ring, so such a copy needs `--base`. No other cost.
