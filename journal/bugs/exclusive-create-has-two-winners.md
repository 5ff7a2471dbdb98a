# Two `O_EXCL` opens of one name both succeeded

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestExclusiveCreatesArePermanent`, `TestWaitingExclusiveCreatesHaveOneWinner` in test/posix

A peer with a delegation of a directory answered `open` before it committed the name. If it was paused, restarted or slow, another workstation took the name too. Fencing the loser was the first design, and is no fix: a program that holds a lock file acts outside the file system.
The name is now committed before `open` returns, and delegations are only recalled from older peers. See [deferred creates](../deferred-creates.md).

Cost: `tar` takes two to four commits for each file instead of one, and a killed creator leaves an empty file.
