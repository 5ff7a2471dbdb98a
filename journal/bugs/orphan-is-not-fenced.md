# The child of a killed `flock` could save after its lock had expired

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/caveats/expired_lock_fences_the_child_of_a_killed_parent`, `TestScenarios/caveats/expired_lock_fences_the_child_of_a_killed_parent_beside_another_opener`

`flock FILE COMMAND` was killed, the command kept the lock through its inherited descriptor, the lock expired, and the command still saved.

A process was fenced only by the locks of its ancestors, and an orphan has lost its parent.

Once a holder has closed a description that still has a lock, each process that makes a change is checked once for a descriptor of that
file, and so are its ancestors. The oldest that has one becomes a holder, unless
[the descriptor may be of another open](earlier-opener-inherits-a-lock.md). The children of a shared `fcntl` holder inherit no lock, and stay unfenced, like
appends to logs.

That missed the child beside any other opener of the lock file, such as a waiter. An exit closes its descriptors before it orphans its children, so each close by a holder now
records them as its own (`linkChildren`). They are then fenced as descendants. The exit of any other process that has the description does the same, for a background job.

Cost: a read of `/proc` for each writing process while such a lock exists, and for each child at such a close.
