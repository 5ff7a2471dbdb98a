# A save can wait one or two seconds for paused holders

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestSaveLeavesAPausedHolderSoonAfterOthersHaveResumed` in internal/replication

Three writers on one mount saved files of 1 KB to 1.5 MB, on 14 local peers. The rows followed each other with 6 s between them, and each pause took 4 s.
The slowest save of two runs, in seconds, at a load average of about 200 on 32 cores. No save failed or was lost.

| Paused peers | 62e90e5 | 0f01452 |
|---|---|---|
| 1 | 0.1, 0.1 | 0.1, 0.1 |
| 4 | 0.3, 0.2 | 1.2, 2.1 |
| 1 | 0.1, 0.1 | 1.0, 1.1 |
| 4 | 0.5, 0.5 | 2.3, 2.1 |

The causes are from reading the code of [the budget and the learned delay](../overload-feedback.md). Several paused holders exhaust the budget for substitutions, and
are then left only after a second of silence. When three or more resume, their late answers count as unnecessary hedges, which raises every hedge delay to 1 s for a minute or so.

An answer that is later than the delay's limit no longer raises the delay, since no delay would have avoided that hedge. A holder that has answered no store since a copy there was
replaced is replaced again for free, so each paused holder costs the budget once. A block whose three members are all paused still waits for a second, as in 62e90e5.
