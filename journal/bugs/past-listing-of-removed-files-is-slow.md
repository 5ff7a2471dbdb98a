# An ordinary user's listing or `restore` of thousands of files that one commit removed took a minute

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/owner_lists_many_removed_files_within_ten_seconds`

A regression of 8632a06: `findNextHolder` compared the whole directory for each file.

A peer now caches the names that a commit removed, by the directory's two versions. One evaluation reads each commit and each replacement once.

One run of each, on a busy 32-core machine:

| Command of an ordinary user | 1b1435e | Before the fix | After |
|---|---|---|---|
| The owner's `ls --at` of 24,000 removed files | 0.5 s | over 15 s | 1.2 s |
| The owner's `restore` of them | 2.3 s | over 15 s | 1.7 s |
| A colleague's `log` of 300 saves by rename | 0.2 s | 12.4 s | 4.2 s |

Cost: memory for up to 262,144 names on each peer. The `log` stayed slower than in 1b1435e, because each version followed up to 33 replacements, until [those were cached](former-owner-reads-an-often-saved-file.md). It then took 0.7 s, and 0.3 s when repeated, against 0.2 s and 0.1 s.
