# An ordinary user's `diff`, `restore` or `export` of a tree 2,000 directories deep took tens of seconds

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestDiffOfADeepTreeReadsEachDirectoryAFewTimes` in internal/history

Each level evaluated today's permissions of all its ancestors again, so the time grew with the square of the depth.

A walk now reuses its results for the directories above the parent, and discards all of them every 250 ms. Keeping them for the whole walk would have let a long `export` continue after a `chmod`.
The test counts pointer reads, in place of an earlier one's bound of 10 s, which load on the machine could have broken.

Cost: a running walk notices a `chmod` two or more levels above it up to 250 ms later.
