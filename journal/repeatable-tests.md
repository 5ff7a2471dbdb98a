# A local pass that predicts CI

## Problem

`.ci/run` failed on 62e90e5 on an idle machine with 32 cores, in different tests each time, and took 16 to 22 minutes. A pass said little about the next run.
`synctest` fixes the clock, but neither the order of goroutines nor the random numbers, which decide placement. A failure could not be replayed, so one had stayed unexplained after 700 repetitions.

All three tests that were known to fail by chance had found a bug of the product. No bound changed, and nothing is retried.

| Test | Cause |
|---|---|
| `import` and `publish` over a quota | [A batch used a table of quotas of any age](bugs/transfer-misses-a-new-quota.md) |
| `peer drain` after a restart | [A remembered failed dial made a starting peer suspect live neighbors](bugs/starting-peer-suspects-live-neighbors.md) |
| `TestReturningHolderDoesNotDenyTheSavesThatItMissed` | [Surplus members resigned at once, each counting on another](bugs/bucket-stays-unproven-after-holders-return.md) |
| The set-up of two archive scenarios | [The test needed a block that two given peers lack](bugs/archive-scenario-needs-a-placement.md) |

## Deterministic tests on a fake clock

The simulation already had a runtime with a seeded scheduler. The question was how to run the existing calls of `synctest.Test` on it, unchanged and in parallel.

| Option | Result |
|---|---|
| Replace `synctest.Run` by the simulation's loop, with `-parallel 1` | Tried on one package by an independent tester (a model), and deterministic. It lacks `synctest.Wait` and the check for leaked goroutines, and a package takes one core |
| A generator for each bubble, in one process | Not built. Bubbles share mutexes, pools and lazily built tables, and the first user of such a table draws its hash seed |
| A runner that starts each top-level test as a process | Not built. It replaces the output of `go test`, runs parallel subtests in turn, and moves the tests without a bubble to one core |
| The patched `synctest.Test` starts the test binary again, for that test alone | Chosen. `go test` and `t.Parallel` work as before, and a test's result depends on no other |

The child keeps Go's own `synctest`, which decides when the clock advances and finds leaks. The patch only selects the next goroutine.
The child runs the closest parallel ancestor with all of its sequential subtests, because a test may add up their results.

What failed: the parent ends its copy of the test with `runtime.Goexit`, and `rapid.SyncTest`, which starts its bubble on another goroutine, reported that as a failure. There the parent now skips each bubble.

Outside a bubble, each goroutine has a generator, which `math/rand`, `crypto/rand` and rapid's seed draw from. So no test needed an edit, and a new test is seeded without one.
Maps do not draw from it, because a poll that runs once more would shift a fault schedule.

The gain by itself: the unexplained failure appeared on 3 of about 1,900 seeds, replayed on the first try in a binary with added prints, and was fixed within minutes.

The check: 656 tests of eight large packages printed the same fingerprints in two checkouts at different paths, one on 32 cores and one on 6, both beside other load.

Not seeded: the timing of real processes, their keys and so their placement, and `/dev/urandom` in the scenarios' scripts, whose content decides nothing without the keys.

A seed does not remove a thin margin. It moves the failure from CI to the developer's run of the same source.

## Time

The 506 scenarios outside the known issues took 4,250 s and 4,080 CPU seconds in all, on a saturated machine. So the average one uses one core, and it counted as 12 nodes, or four cores.
394 take under 10 s, and the longest 164 s. With 14 at once, at a low priority and beside a run queue of 100, all of them passed in 6 minutes.

| Change | Effect |
|---|---|
| A scenario counts by its measured CPU time, and the longest start first | 16 to 32 at once instead of 8, and 5 to 10 instead of 2 while the cores are saturated |
| The 31 scenarios of known issues need a flag | They cannot fail, and each may take 10 minutes |
| The packages without clusters run first | Their CPU time no longer saturates the cores, which cut the clusters' capacity to a third |

These were not timed one by one, because the machine was never idle.

The scenarios' 197 sleeps were read and kept. Nearly all are the length of a fault, a timer of the product, or the time in which something must *not* happen, and none failed in that run.
The assertions on real time are promises of progress, so a longer wait for their condition would loosen them.

## Failures of the work that landed beside this

| Test | Found by | Cause |
|---|---|---|
| `TestPrefetchesAreBatchedAndJoined` | 6 of 20 seeds | The product: a small awaited response waited behind bulk ones at the serving rate |
| `TestTrafficWithoutFaults` | Two runs of two | The test: a new assertion required a block from a neighbor, and seven peers form no crowd unless a fault forces one. `TestCrowdWithFaultyNeighbors` waits for such blocks |
| `TestProfileFollowsAReplacedDirectory` | Every seed | The product: a directory that had just been filled counted as busy, and was leased in parts. Making the test wait was the wrong fix: the benchmark's just-published loads had slowed too |
| `TestBlockThatIsCorruptedInTransitIsRejected` | 1 of 6 seeds | The test: a reader now keeps to the holders that have answered, and never asked the two corrupt ones. The first two that it asks are now the corrupt ones |

## A failure after three passes

088713a passed three full runs and failed the fourth, on a slower machine, in `TestCommittedVersionsStayReadableWithoutARingMajority`. Beside other load it failed once in 24 runs, with
"this peer has seen commits that no reachable ring member has".

A member stored its commit index only with the next entry, also at an orderly stop. So a minority restarted without its last commit. The test made two more commits to get around that, and failed
whenever the reading peer had seen the last of those. A stopping member now stores the index, and the test no longer needs the extra commits.

## A precondition that was left to chance

`TestCrowdWithFaultyNeighbors` requires that each of three faulty neighbors was a source. All three had every file, so the readers could leave one unused: 3 of 9 runs beside other load failed on that. Each neighbor
now has one file that the others lack, and the assertions are unchanged. In eight runs each healthy one then served at least 17 blocks, and the corrupt one missed at least 166. No independent tester has checked this change.

## A command that preceded the end of an outage

`TestPurgeReachesSpooledSaves` restarted a majority after an outage of 5.5 s and ran `pumalo purge` at once, which failed with "the ring has no majority". `Restart` returns when the members are ready,
there 7 ms before the election, and a peer that knows of an outage probes every 150 ms. Until then it refuses changes, as P5 says. The test passed whenever its peer had not yet counted the 4 s after which an outage is known,
or had probed again. It now waits until the running peers have had an answer from a leader, and still runs each purge once. No independent tester has checked this change.

The alternative, not built, is to refuse a change only after a round of probes that began after it. That would close the window for users too, and add a round of probes to every refusal.

## A planted bug that did not compile

Without `-bug-seeds`, `TestPlantedBugs` checked only that each patch matched the source. "Never asking another source after a neighbor has failed" matched, but called `finishLoad` with too few arguments.
Repaired, it breaks a promise on 4 of 4 seeds. The test now also compiles the patched packages, which took 31 s for the 29 bugs on a saturated machine. The other 28 compile.
