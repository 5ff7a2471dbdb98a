# `getcwd` gives the old path after another workstation moves the directory, and can break during an outage

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownIssuesOfTheMount`, `TestFailedMkdirKeepsTheWorkingDirectory` in test/posix

`getcwd` gives the old path or `ENOENT` until the new name is looked up. During an outage, a failed `mkdir`, `link`, `readlink` or exclusive `open` of a directory's name
detaches its entry. `mkdir` and its like can give `ESTALE` for a name to which a directory has just moved.

`getcwd` sends no request. A [call inside a directory with a new parent](parent-of-a-moved-directory-is-old.md) now moves its entry; following without any call would need a watch
on every known directory. A lookup that fails detaches the entry, and one that succeeds is those calls' answer, a false `EEXIST`; no third reply exists. The test of that part passes on Linux 7.3. The entry was seen to be detached on [6.1](../kernel-caching.md), where the test was not run.
