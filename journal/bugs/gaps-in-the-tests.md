# Some tests check less than the manual promises, and the upgrade and long tests do not run by default

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** none; it concerns the tests

These remain:

- The save model never runs the unlock of a process with several threads, and its first 100 seeds do not expose an idle opener that claims mapped writes; scenarios cover both. Its oracle matches a conflict without content to writes by user, path, size and the time for which their descriptor was open, since it has no bytes to compare. Seeds 0 to 449 pass.
- The largest in-sync model omits the standby's own witness. With it, the search had not ended after 30 CPU minutes and 15 GB. The restart model checks a membership change only by its quorums, not interleaved with elections.
- `TestGradualEveningAndMorningCopyLittle` applies the bound of 0.2.0 to repair and to rebalancing separately, which allows twice the total. In the morning, rebalancing refills the peers that repair replaced in the evening. Pausing it while peers are expected back was tried and dropped: the total still reached 13.3% in 14 runs, too near the bound of 16.7%, and 8.8% in 10 runs of 0.2.0. No fault traffic covers the checked `Rename` of the Go client: it excuses the saves of its user on its peer, so it needs keys with one saving `Client` on each peer.
- The upgrade tests need an earlier program, and the long runs a flag. Linux 6.1 is not in CI.
- The last long fault run had only 12 faults, on an overloaded machine.
