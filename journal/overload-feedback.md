# Overload must not feed itself

## Problem

On 495 machines with two cores and 500 Mbit/s, a read that was 1 s late asked the archive and searched the cluster. Beside a peer's 10,000
fetches were 4,000 `archive.Fetch`, 6,000 `overlay.Multicast` and 3,000 `overlay.Probe` calls. On 245, a writer on a full link sent a shot 5.6 to 6.2
times instead of 3. Calls failed although no machine had. Each is a fixed timeout that takes late for dead, with a remedy that adds load.

## What progress is

A call advances while its request or response is arriving, while its handler waits in a queue that is being served, or while the same holds for a call
to that peer that is ahead of it. Answers to later calls do not count, because a peer with a hung disk still answers from memory.

| Option | Verdict |
|---|---|
| A longer timeout | Measured before on 245 machines: 6 s removed the searches. It also makes every real failover six times as long |
| Any traffic from the peer | A hung disk would never be left. It decides only whether to probe |
| Completed calls only | A holder with 494 readers sends each 120 KB/s, so one response takes 2-8 s |
| The kernel's count of acknowledged bytes | A paused process acknowledges until its buffer is full, and the count says nothing of the handler's queue |
| The server infers a queue from the order of completions | A rate limit that releases one response in 2 s looks like a hang |
| Pongs that name the call, and the arriving bytes | Chosen. Earlier releases ignore both new fields |

Only the chosen one was built. Handlers run concurrently, so calls of the same method that began up to 250 ms later also count as ahead.

## The rules

| Remedy | Needs | Free when |
|---|---|---|
| A substitute for a copy | No progress for the hedge delay, and a tenth of the usual budget | The holder is down, or another block has just found it late. Or another copy is synced, and it is silent for 1 s or stalled for 3 |
| A hedge of a read | Lateness, and the budget | No progress, and the holder is down, has just lost to a hedge, or is silent for 1 s. Or no progress for 3 s |
| The archive | No progress for 1 s, a second holder tried, and the budget | The holders are down or lack the block, or no progress for 3 s |
| A search or survey | No progress for 1 s, or denials; and a budget of 320 calls a second in the cluster | Never |
| A hedge of a lookup | The budget | |
| A probe of a slow hop | Nothing has arrived from it | |

`rpc.RetryBudget` is a twentieth of the first attempts, with a burst of 16. When it is empty it still allows four retries a second, of requests without progress.
The searches' budget is 10 a second up to 32 peers, and 0.64 with a burst of 4 at 500. The size comes from the routing table, because a multicast under load misses peers.

A writer has at most 8 MiB on their way to holders, 3 MiB to each. A request leaves that window when it has arrived, and not when it is synced, so a slow
disk does not lower the rate. The rest waits in the writer, short saves first. A small `Store` uses the connection for small messages while the bulk one has a backlog.

## Each change by itself

The tests in `internal/replication/*_overload_test.go`, on the fake clock with modelled links, with one mechanism at a time switched off in a scratch build.
Ranges are of three runs. "Before" is one run of the code without the change to uploads, or to reads.

| Load | Before | Now | With one mechanism off |
|---|---|---|---|
| A writer with 2 MiB/s, or holders with 0.25-1: copies sent, of which some are local | 4.3; the save failed | 2.7-2.8 | Progress: 3.0-3.4 and 5.7-6.3. Budget or window: unchanged |
| Every holder takes 1.5 s for a small block: copies sent | 7.2 | 3.3-3.8 | Budget: 7.6-8.1 |
| A small save beside a large one at 60 MiB/s, ms | 1,183 | 7-16 | The second connection: 104-113. Window: 11 |
| A save of 2 MiB beside it, s | 4.9 | 0.29-0.33 | Order: over 4. Window: over 1 |
| 200 reads from holders with a `serve_rate`: reconstructions; hedges | 588; 492 | 0; 16 | Progress: 371-378; 434-439. Budget: 0; 504 |
| The same behind slow uplinks: searches; reconstructions; hedges | 17; 884; 591 | 0; 0; 16 | Progress: 7-61; 622-858; 534-547, and up to 27 failed reads. Budget: 0; 0; 600 |
| One read behind another reader's queue: searches; reconstructions | | 0; 0 | The holder's reports: 15; 8 |
| Reads of missing blocks on 150 peers: searches in 20 s | 210 | 55 | |

So the budget alone would not have been enough: without progress, the free exits for peers that seem stalled let most of the load through.

Real processes: 32 peers on one shared machine, and `tc` limits one writer to 500 Mbit/s with a queue of 16 MB. It saves 320 MiB on eight threads, beside small saves and frames. One run each.

| | Time, s | Bytes sent over the size | Substitutions | Its probes | Small save, median/slowest ms | Frame of 2 MiB |
|---|---|---|---|---|---|---|
| Before | 16.8 | 3.02 | 154 | 70 | 801/4,995 | 2,469/6,300 |
| After | 16.5 | 2.90 | 7 | 12 | 24/160 | 528/1,194 |

That set-up did not reproduce the 5.6 copies of the 245 machines, where the writer's link had other traffic.

On 8 peers without a limit, 768 MiB took 1.91, 1.85 and 1.81 s before, and 1.90, 1.97 and 1.34 after, alternating, at a load average of about 100 on 32 cores.
With one of them paused, two saves of 96 MiB took 0.80 and 0.84 s before, 0.76 and 0.63 after, and 0.66 and 0.57 with half of the peers upgraded (one run each).

## Substitutions on 245 machines

With all of the above for uploads, the peak on 245 machines still made 161 hedges and 186 substitutions on each peer. A budget in requests was the wrong unit. A substitute publishes
the bucket, archives the block at once, and hands it over, and the writer located the buckets of all those members again. That was about 70% of all messages.
7% of the machines lose half of their CPU time, so their latency is far above the median from which the hedge delay derives.

| Option | Verdict |
|---|---|
| Delay a substitute's urgent round by 1 s | The loss rate at substitutes in test/durability is proportional to that time, now 0.1 s. Not built |
| Mark hedges, and give their urgent rounds a budget of one in 10 s | Not built. The next option reaches about that rate at the source, saves the publications too, and leaves durability alone |
| Learn the delay from hedges whose copy was synced after all | Chosen, with a tenth of the budget, and no new lookup for a member that is only late |

Once three different peers have answered after their hedges, the delay becomes three times the least of those latencies, up to 1 s. It halves in 30 s. One slow peer does not
raise it, and a failed one never answers. `TestSlowMachinesCauseFewSubstitutions` has 3,000 saves in a minute on 60 peers, of which six answer after an exponential delay with a mean of 80 ms. Three runs each:

| | Hedges | Substitutions | Buckets located | Save p50/p99, ms |
|---|---|---|---|---|
| Before | 269-322 | 725-826 | 542-741 | 4/41-43 |
| Without the learned delay | 65-71 | 87-91 | 12-29 | 5/275-280 |
| Without the smaller budget | 15-17 | 17-22 | 14-31 | 5/285-317 |
| With a lookup for each late member | 16-22 | 25-28 | 81-87 | 5/260-352 |
| All three changes | 17-23 | 20-37 | 15-25 | 5/326-338 |

The smaller budget adds nothing here. It is for latencies above 1 s, which the delay does not follow.

**This is a trade-off.** The test charges nothing for a substitution, so there the hedges won: a save now waits for a slow machine. To have both, a substitution must become cheap, or slow machines must hold fewer buckets.
For up to a few minutes after such a load, the first save that meets a paused holder waits up to 1 s instead of 30 ms.

## Wrong guesses

- **Time refills the budget.** At first any request could use the four retries a second. 200 reads from slow holders then made 179 to 213 hedges in 43-51 s, against 16 now.
- **The budget may delay the archive for ever.** With three hung disks, 100 concurrent reads took 25 s. The limit of 3 s made that 9-11 s.
- **Order alone lets a frame overtake.** With 100 ns for each pending byte, and one memory limit for all uploads, a frame still took 2,952 ms. Files of 16 MiB were ordered only
  1.6 s later, in a backlog of 5 s. With 500 ns and a reserve for each upload's first 4 MiB it takes 528 ms. Those two were changed together.
- **A call must be 20 ms old to be a backlog.** A small save behind a younger request of 1 MiB took 116 ms. Counting every large request that has not arrived made it 7 ms.
- **An abandoned response is nobody's progress.** The simulated network at first did not report it, as the TLS transport does. In one run of 20, the responses that hedges had beaten hid
  the progress of the calls behind them, which were then hedged too: 153 hedges and 11 searches.
- **Hedges only cost.** They had also spread a batch that went to one rate-limited holder. With the budget that load took 27 s, so the choice of holders now spreads it.

## Costs and what is left

- 100 concurrent reads of blocks whose three holders all have hung disks reach the archive after 9-11 s instead of 2.5 s. One such read takes as long as before.
- Copies behind one that the budget has replaced follow it for free during that holder's backoff. So uniformly late holders caused 11-25% more copies in the test, not 5%.
- A lookup has no notion of progress. A read that waits for one still counts as stalled after 1 s, and only the budgets restrain it.
- The mount's `timeout` is still a deadline, so a single call that advances for over 30 s fails.
- A holder of an earlier release reports no progress of a request or its queue, and its share of the window is released only by its answer.
- A response that is already in the kernel's buffer cannot be dropped or overtaken.
