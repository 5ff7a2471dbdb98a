# Once in three long fault runs, a save in place replaced what another local user had just saved by rename, without a refusal

- **Status:** fixed
- **Rank:** 2
- **Found by:** a 15-minute run of test/robustness
- **Test:** `TestLateLookupOfATemporaryNameChangesNoOtherThreadsName` in internal/mount; `TestRandomFaults` in test/robustness makes the same check

Two users of one mount had read the same version of a file. The first one's `rename` onto it took 284 ms, on an overloaded machine.
The second opened it with `O_TRUNC` 29 ms before that returned. Both saves succeeded. That was the only violation in 995,599 calls, with `-seed 14314955975023276228`.

Four attempts on real clusters did not repeat it:

| Attempt | Size |
|---|---|
| The open at random times within a rename that waits for a paused ring | 454 rounds |
| Both users saving eight files in both ways, while nodes are paused | 5,776 saves |
| The renamer stopped between its commit and its return | 8 orders |
| Four threads that keep opening the file for writing during a slow rename | 190 rounds |

What they lacked was a lookup of the temporary name that begins before the rename and is answered after it. The open then [took that name](open-takes-the-name-of-another-link.md), for which the opener had no base.
With three processes that polled the temporary name, 62e90e5 accepted 1 of 1,420 stale saves, and the fixed mount 0 of 1,447. Those counts alone show little, so the test forces the order.
The original run's record does not show whether it had such a lookup, so it may have had another cause.
