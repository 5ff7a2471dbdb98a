# Some tests check less than the manual promises, and the upgrade and long tests do not run by default

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** none; it concerns the tests

These remain:

- The save model never runs the unlock of a process with several threads, and its first 100 seeds do not expose an idle opener that claims mapped writes; scenarios cover both. Its oracle matches a conflict without content to writes by user, path, size and the time for which their descriptor was open, since it has no bytes to compare. Seeds 0 to 449 pass.
- The largest in-sync model omits the standby's own witness. With it, the search had not ended after 30 CPU minutes and 15 GB. The restart model checks a membership change only by its quorums, not interleaved with elections.
- `TestGradualEveningAndMorningCopyLittle` applies the bound of 0.2.0 to repair and to rebalancing separately, which allows twice the total. In the morning, rebalancing refills the peers that repair replaced in the evening. Pausing it while peers are expected back was tried and dropped: the total still reached 13.3% in 14 runs, too near the bound of 16.7%, and 8.8% in 10 runs of 0.2.0. No fault traffic covers the checked `Rename` of the Go client: it excuses the saves of its user on its peer, so it needs keys with one saving `Client` on each peer.
- The fault traffic has no `pumalo run --write` and no other use of the command line. It checks neither that an uncertain overwrite is listed in `conflicts`, nor that the list has no false entry; test/posix and test/applications do, without faults. It accepts `EIO` and `ENOSPC` from any call during a fault and for 30 s after it.
- Its lock rule accepts two holders from 15 s into a fault of a holder's peer or of a ring majority, although a session lasts 20 s, because the last renewal can be 5 s old. The first holder must then be fenced.
- It accepts `ENOENT` from the rename of a new file whose `close` has failed, since that file was never committed. test/tasks accepts [`ECONNABORTED`](waiting-call-gets-econnaborted.md) where `ENOTCONN` is promised.
- The simulation gives a substitute 350 ms to archive a block before that holder leaves, so it does not check an earlier loss. A planted skip of the Raft log's sync shows on only 3 of 200 seeds; the default run has 8 seeds and plants no bug.
- The runs of real power loss predate the archive, the witnesses and deferred creates.
- The upgrade tests need an earlier program, and the long runs a flag. Linux 6.1 is not in CI.
- Three fault runs of 15 minutes, on an overloaded machine, all failed. The first had 50 faults and 652,169 calls, and found [a pause of the archive](brief-full-disk-stops-archiving.md). The second had 61 faults and 1,062,267 calls, and found [an old mode](stat-misses-a-chmod-beside-a-locker.md) and [a wrong error of `link`](slow-link-commits-and-reports-enoent.md). Those are fixed. The third had 995,599 calls, and found [one overwrite](save-in-place-passes-beside-a-slow-rename.md), which is open.
