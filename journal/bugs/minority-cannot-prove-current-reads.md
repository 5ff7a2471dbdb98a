# Without a ring majority, current reads fail where no member can prove that it has every commit

- **Status:** no fix exists
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestRestartedMinorityAnswersCurrentReads` in internal/ring (expected failure)

They get `EIO` if the survivor or most witnesses have restarted, on the side of a partition that has too few witnesses, and for what an undecided commit changes.

A minority cannot tell a dead majority from one that is cut off and commits. Only a promise of that majority not to commit without it makes its answer current, and only one side of
a partition can hold such a promise. A member confirms an entry before it has synced it, so after any restart, even of its process alone, it may lack a commit that it had confirmed. A witness keeps its promises
only in memory. Syncing first would make every commit wait for the slowest disk, and after a reboot a disk may be rolled back, so that what it stored would still be no proof. Whether a commit in
flight was acknowledged is known only to members that are gone. In each case the other choice is a stale read.

Versions by ID, snapshots, pinned mounts and `last-known` stay readable.
