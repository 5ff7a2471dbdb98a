# Two workstations both succeeded in renaming one source to one target

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/interleavings/rename_of_one_source_has_one_winner`, `TestScenarios/interleavings/every_exchange_of_three_workstations_takes_effect`, `TestRenamesOfTwoWorkstations` in test/posix

Workstations that claimed jobs with `rename("waiting/N", "running/N")` both won 107 of 1,500.

The kernel looks up source and target in turn. If the other rename committed in between, both names had one inode, and `vfs_rename`
returned 0 without a request.

When a thread finds the identity of its previous lookup under another name, its system call renames the one name to the other, and no one version of the tree has both
names, the lookup returns an inode of its own. The kernel then sends RENAME, and the ring decides. The same holds for a directory that the kernel has cached
under a sibling name. Answering `ESTALE` instead would use up the call's one repetition, so that is only the fallback where `/proc` hides the call.

The kernel looks the target up twice if the first answer differs from its entry. If that answer was a third file, it replaced the record of the source, and the rename
again succeeded without effect. Three workstations that exchanged three names got that in 32 of 89 rounds of 30 exchanges, and in none of 88 since a thread also keeps its last lookup of another name.

Cost: each lookup records its result, and one that finds the same file under a second name reads `/proc`.
