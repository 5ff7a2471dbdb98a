# Blocking readers that each hold another range of the file can starve a waiting writer

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_calls/readers_that_hold_another_range_do_not_starve_a_writer`

Three processes keep a shared lock on byte 100, and take overlapping shared locks of byte 0. A writer of byte 0 waits for over 30 s, instead of 0.2 s.

A holder of any range [passes the waiters](blocking-readers-starve-a-writer.md), because they may be waiting for it.

An attempt let it pass only if one of its locks blocks a waiter, and the test passed. It is not included: it no longer exempts the children of an `fcntl` holder, peers of different versions would order one queue differently,
and there was no time to run the lock protocol's model on it.
