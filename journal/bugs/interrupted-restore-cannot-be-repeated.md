# An `init --backup` that was killed could not be repeated

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestKilledInitFromABackupCanBeRepeated` in test/operations

The command saved the configuration first, so its repetition found that the machine already had such a node.

It now only tries that it may write the file, and saves it after the restore. No cost.
