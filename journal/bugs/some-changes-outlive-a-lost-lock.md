# Appends to a log that was opened before a lock, and the changes of an idle SQLite connection's children, commit after the lock has expired

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_limits/expired_lock_fences_an_append_to_an_open_log`

A workstation is paused until another has the lock. Afterwards the former holder's append to a `job.log` that it had opened before its lock, or under a shared one, is saved. So is a write by the child of a process with one of SQLite's shared locks.
[Other changes](expired-lock-misses-children-and-new-logs.md) get `EIO`.

Both are exempt on purpose. A job's standard error must be able to say that it has lost its lock. An editor holds a shared lock on its database for days, and that guards nothing else.

Removing both exemptions was built, and passed the tests of the bug. It was not kept. After one suspend of a workstation, every shell and build that such an editor has started would fail until the editor closes its database
(`expired_lock_of_an_idle_database_fences_no_child`), and a job would end with no error in its log. The narrower exemptions are what was kept.
