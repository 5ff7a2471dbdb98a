# One user's programs on one workstation overwrite each other, and writes to a file that they removed are discarded

- **Status:** no fix exists
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownLimitsOfSaves/two_programs_of_one_user` and `TestKnownLimitsOfSaves/write_to_a_file_that_its_user_has_removed` in test/posix

**How it shows.** Every call succeeds, as on a local disk. The overwritten version stays in history; the discarded writes are nowhere.

**Why no fix exists.** Two promises exclude each other here: that a stale save is refused, and that one workstation acts as a local disk. A script that reads a file, runs a formatter on it and
writes it again sends the same requests as two editors. Refusing it was the first rule, and it broke such scripts and `git rebase --autostash`. Temporary files are written after their unlink, and POSIX
requires that to succeed. Scene files, and any pattern that `pumalo save-rules` adds, are checked between one user's programs.
