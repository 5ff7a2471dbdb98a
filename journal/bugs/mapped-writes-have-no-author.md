# Another process can publish what a mapping or a database connection has written

- **Status:** no fix exists
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownLimitsOfSaves/killed_mapper_beside_a_live_one` and `TestUnsavedWritesBelongToTheirWriters/holders_of_a_shared_flock_on_another_file` in test/posix

**How it shows.** Two processes map a file, one writes and is killed, and the other's `msync` publishes those bytes.

**Why no fix exists.** They write to the same physical pages, and the kernel's WRITE names no process. The peer receives the same requests whichever of them wrote,
so it can only publish both or withhold both. Withholding loses the survivor's acknowledged `msync`, which is worse. A process that has just unmapped the file looks like one that never mapped it, so
any read-write opener's `close` publishes a live mapper's pages. A program that inherits the descriptor of a parent which maps the file too looks like one that is only started. Writes after the last `close` have no call left that could report a failure; they are listed.

**What was fixed.** Processes that held an `flock` on the same other file published each other's ordinary writes. That now needs `fcntl` locks, where SQLite's
connections rely on it: one checkpoints and syncs what another has written.
