# A test suite that overloaded its machine

## Problem

`go test ./...` failed in different tests on each run, nearly always by a timeout. The machine had 32 virtual cores, of which its host took
up to 60%. The run queue stayed between 100 and 270: each of a dozen packages on a fake clock used every core, beside eleven real clusters with eight
subtests each. A SQLite case makes about 2,000 commits in a row. It took 14 s alone and 51 s beside five others (1b1435e: 14 and 43), against a timeout of 120.

## Options

| Option | Result |
|---|---|
| Longer timeouts | Only for the scripts of `test/applications`, in which no node fails. Elsewhere they would hide a stall |
| Clusters in memory | Not taken. The SQLite cases took 69 s instead of 70, so the disk was a wrong guess |
| Four cores for each process | Not taken. They took 134 s |
| 256 buckets instead of the default | Not taken. It saves 30% of a cluster's start, but the default would go untested |
| One node for each core while the run queue is long, four subtests for each cluster, and the fake clock's packages at a lower priority on a quarter of the cores | Chosen. These were measured only together |
| A hard link in place of each test's copy of the program | Chosen. A copy has 44 MB |
| The simulator's limit in CPU time | Chosen. The first version missed a hang that polls, which an independent check found |

Before that longer timeout, eight runs took 7 to 14 minutes, and none timed out. The ninth ran beside two other fault tests while the host took half
of the cores. It took 19 minutes, three SQLite cases took 116 to 120 s, and one failed.

## What repeated runs then found

| Failure | Cause |
|---|---|
| Two bounds on the busiest sender | The product: overloaded sources of the [swarm](unreleased-work.md) |
| An open succeeded just after its directory was moved into a checkout, and only its save was refused | The product: opens use a table that is up to 250 ms old. The commands waited that long, and now such a move does too. That also delays other changes of those directories, and other renames, on its mount. Reading the table for each open would cost every save a round trip. Waiting after each link of a file from an earlier release tripled the time of `git add` |
| A profile's first file was not prefetched | The test: its task had already read that file. The set is now compared for a task that starts late |
| A block was not found, or was sent whole | The test: its random block ended with a zero byte, which is not stored. A reader does not know such a block's size, and gets all of it instead of a slice |
| No block was rebuilt | The test read before the chunk index had the old blocks |
| Prefetches were refused | The build cache had filled the disk |

`TestSecondTaskLoadsInAFewRoundTrips` still reached its limit in 1 of 200 runs, from about 1 in 30. Asking a source for offers costs each batch a round trip.
Sending the request itself to the last useful source would save that, and is not built.

## After the second refusal

CI failed again, in `TestDemo` and in two tests that [gave up after a second](bugs/tests-give-up-after-one-second.md). `go test` now runs four packages at once instead of 32,
and admits three nodes for each core instead of five. An independent tester (a model) checked the longer timeouts. That of the scripts hid stalls of up to 8 minutes, where the slowest took 13 s,
so it is 2 minutes again except for SQLite's concurrent inserts. It found the simulator's limit in CPU time and `go test -timeout 60m` as strict as before.

`TestCheckoutThatRacesARenameSucceedsOnlyIfThatFails` then failed in CI, and in 3 of 5 runs of 4e9d703, because no checkout won any of its 100 races. A checkout seems to outlast nearly every
delay of the rename. The test keeps those rounds and their seed, and adds 40 with longer delays. It passed 56 of 56 runs.
An independent tester (a model) agreed that the test was wrong, and did not exclude that checkouts have become slower. On its advice, a rename must still win within the first 100 rounds.

Checkouts had become slower: they now scan their paths before they commit. On the test's simulated network, three runs of 100 checkouts each committed after a mean of 10.2 to 10.4 ms, against 6.1 to 6.2 ms on 1b1435e, and
returned after 270 ms, against 265 ms. The latest rename started 10 ms after the checkout. The test now runs the rename before each ring call of the checkout in turn, and the checkout between the rename's draft and its commit, and
knows who must win each. Its 140 random rounds remain, and no longer require a winner.
