# A restore that had never been started replaced the working ring at a reboot, although a member of that ring answered

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestUnusedRestoreYieldsToLaterCommitsWithoutALeader` in internal/ring

An operator ran `ring restore` on two members, and left the later one off. After a reboot of all machines, every peer followed that one, and the saves since the restore were hidden.

A restored member without saves yielded only to a ring that had a leader at that moment. It now also yields to any member whose last commit is later than its own restore.
[What remains](unused-restore-that-starts-first-replaces-the-ring.md) is a start before any such member answers.

Cost: if the clock of the restoring machine is behind the old ring's last commit, and an old member runs when the new one first starts, the new one stops serving and the restore must be repeated.
