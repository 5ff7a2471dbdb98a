# Two exports into one directory left a partial file, with exit code 0

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/overlapping_exports_leave_no_partial_file`, `TestScenarios/clients/publish_omits_the_temporary_file_of_a_killed_get`

The temporary name followed from the final one, so one export renamed the other's unfinished file. A publish also saved the temporary file of a killed `get`.

Each temporary name is now unique and has its process ID. An export removes those of ended processes, and no transfer copies one. `O_TMPFILE` is missing on NFS
and on a Pumalo mount. Cost: an export lists each directory that exists already.
