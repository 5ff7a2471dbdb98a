# Appends to a log, and the changes of a shared `fcntl` holder's children, commit after the lock has expired

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_limits/expired_shared_record_lock_fences_a_child`, `TestScenarios/lock_limits/expired_lock_fences_an_append_to_a_log`

A workstation is paused until another has the lock. Afterwards the former holder's append to `job.log` is saved, and so is a write by the child of a process with a shared `fcntl` lock. [Other changes](orphan-is-not-fenced.md) get `EIO`.

Both are exempt on purpose. A job should be able to log that it has lost its lock. An editor holds a shared lock on its database for days, and its children do not inherit that lock.

Removing both exemptions was built, and passed both tests. It was not kept. After one suspend of a workstation, every shell and build that such an editor has started would fail until the editor closes its database,
and a job's last log lines would be refused. The lock's owner cannot be asked which changes it guards.
