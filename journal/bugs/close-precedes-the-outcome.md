# A program that closes its file while it fails publishes a partial or empty file, and a shell ignores a refused `close`

- **Status:** no fix exists
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownLimitsOfSaves/close_before_a_failing_exit`, `TestKnownLimitsOfSaves/command_that_is_killed_before_its_output` and `TestKnownLimitsOfSaves/shell_that_ignores_a_refused_close` in test/posix

**How it shows.** An exception closes a half-written file, which becomes the current version. `timeout 1 command > file` leaves an empty file if the command wrote nothing.
The previous version stays in history. `echo x > file` exits with 0 although its save was refused; the bytes are in `conflicts`.

**Why no fix exists.** A `close` must commit before it returns, and the exit status comes after it. A non-zero status is no sign of a partial file either, as `diff a b > file` shows.
`timeout` sends the same requests as a script that kills a helper and has no output, whose empty file is right; withholding it was tried and reverted for that reason.
A shell discards the result of `close`, and the mount has no other way to change its exit status. The errors that are known earlier, an outage and a stale base, already fail the `open`.
`/proc` does not say which open file description a descriptor has, so a shell's close of a duplicate counts as the last if it has a second description with the same flags.
