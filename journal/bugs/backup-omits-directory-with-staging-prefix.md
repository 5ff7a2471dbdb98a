# A backup silently left out any directory whose name started with `.pumalo-partial-copy-`

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestOnlyStagingDirectoriesAreOmitted` in test/backup

Users can create such names, for example by renaming an interrupted copy to `.pumalo-partial-copy-keep`. A backup now omits only the names that have the generated form. No cost.
