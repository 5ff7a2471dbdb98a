# Smaller faults of the commands: a blocked `get`, a snapshot limit, `mv` of a symlink, long paths and huge files

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/clients/sigterm_ends_a_get_with_blocked_output`, `TestScenarios/clients/concurrent_snapshots_keep_the_limit`, `TestScenarios/clients/mv_of_a_symlink_onto_its_target_keeps_the_file`, `TestScenarios/clients/absolute_symlink_with_dot_dot_stays_in_the_past`, `TestIterationOfTheLargestFileEnds` in internal/transfer, `TestOversizedPathIsRefusedBeforeItIsResolved` in internal/mounttable, `TestWriteOfANonMemberClearsSetGroupID` and `TestAnotherUsersSymlinkInAStickyDirectoryIsNotFollowed` in internal/namespace

| Fault | Now |
|---|---|
| A signal did not end a `get` whose output was blocked | The write runs beside the wait for the signal |
| Concurrent snapshots passed the limit | Each counts the earlier ones after its commit, and deletes itself if it is one too many |
| `mv latest v3` replaced a file by a link to it, and `rm file/` removed a file | Refused |
| A symlink to `MOUNT/../MOUNT/f` left a past tree | It stays there |
| A PATH of 120,000 bytes took over 20 s to refuse | Its length is checked first |
| The import of a sparse file of nearly 2^63 bytes did not end | The offsets no longer overflow |
| A non-member's write kept the set-group-ID bit | It is cleared |
| The socket ignored `fs.protected_symlinks` | It applies the machine's setting |
