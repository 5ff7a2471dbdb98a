# An ordinary user's `diff`, `restore` or `warm` of a tree 2,000 directories deep took tens of seconds

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestDiffOfADeepTreeReadsEachDirectoryAFewTimes` in internal/history, `TestResolvePastChecksEachDirectoryOnce` in internal/namespace

Each level evaluated today's permissions of all its ancestors again, so the time grew with the square of the depth. The check of a single path had the same fault, and `warm` lists each directory by its path.

A walk now reuses its results for the directories above the parent, and discards all of them every 250 ms. Keeping them for the whole walk would have let a long `export` continue after a `chmod`.
The test counts pointer reads, in place of an earlier one's bound of 10 s, which load on the machine could have broken.

A path's check now evaluates each directory once. One run of each at that depth, on a busy 32-core machine: `diff` took 11.8 s on 1b1435e and 1.6 s now. `warm` took over 40 s and 11 s now, against 3.5 s for root,
because each of its listings still walks from the root.

Cost: a running walk notices a `chmod` two or more levels above it up to 250 ms later.
