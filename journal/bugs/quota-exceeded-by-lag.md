# Other workstations' saves, a crash or a directory that moved in could exceed a quota

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestConcurrentWritersFillAQuotaExactly`, `TestUsageOfAPeerThatCannotReportIsCounted` and `TestMovedDirectoriesWithUnreportedFilesFillAQuotaExactly` in internal/quota

Usage reached the accountant only after the commit. A save of more than 1/128 of the free space is now recorded by its own commit, and a directory is measured before it moves in.
Each workstation can still add that share before the others know of it, within the lag that the manual states.
