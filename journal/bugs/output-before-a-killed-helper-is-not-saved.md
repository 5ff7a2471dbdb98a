# A job's redirected output is listed and not published if its last writer was a helper that it then killed

- **Status:** no fix exists
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownLimitsOfSaves/output_before_that_of_a_killed_helper` in test/posix

**How it shows.** `{ echo header; helper & ...; kill $!; } > file` exits with 0 and leaves the old file, if the helper has printed and the job prints nothing after the helper's first line. The bytes are in `conflicts`. [A job that prints later](bystanders-death-discards-writes.md) is saved.

**Why no fix exists.** `{ echo header; timeout 60 exporter; } > file` sends the same requests: the shell writes, a child writes and dies of a signal, and the shell closes. That output is partial, and a killed writer must leave the old version.
The shell's exit status comes after its `close`. The mount keeps the old version, which is confirmed data.
