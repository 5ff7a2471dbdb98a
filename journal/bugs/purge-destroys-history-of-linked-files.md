# Purging a directory destroyed the snapshots of files outside it that were once linked inside

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestPurgeNamesEditorsFilesAndKeepsWhatWasOutside` in test/control, `TestDirectoryPurgeAgreesWithAModelOfPaths` in internal/purge

The purge guessed where a file with several names lives. Checkouts, quotas and purge now share one answer, in internal/location. See [file locations](../file-locations.md) and [purge](../purge.md).

Cost: format level 3, in which a linked file records its directories.
