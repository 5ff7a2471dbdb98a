# `getcwd` gives the old path after another workstation moves the directory, and can break during an outage

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownIssuesOfTheMount`, `TestFailedMkdirKeepsTheWorkingDirectory` in test/posix

`getcwd` gives the old path or `ENOENT` until the new name is looked up. During an outage, a failed `mkdir`, `link`, `readlink` or exclusive `open` of a directory's name
detaches its entry. `mkdir` and its like can give `ESTALE` for a name to which a directory has just moved.

`getcwd` sends no request. A [call inside a directory with a new parent](parent-of-a-moved-directory-is-old.md) now moves its entry.

Tried: every 100 ms the peer read `/proc/*/cwd`, and looked up the new path of each working directory that had moved. `getcwd` was right after 50 to 80 ms, but still wrong just after the move in 20 of 20 runs, and the idle peer used 29% of a core instead of 1%, beside 430 processes.
It was dropped. To be right at once, each move would have to wait for every workstation whose kernel has the directory, and a paused peer cannot answer while its kernel goes on answering `getcwd`.

A lookup that fails detaches the entry, and one that succeeds is those calls' answer, a false `EEXIST`; no third reply exists. The test of that part passes on Linux 7.3. The entry was seen to be detached on [6.1](../kernel-caching.md), where the test was not run.
