# The ring above its capacity

## Problem

The leader's [budget of requests](leader-request-rate.md) is a constant. A member whose machine takes fewer never reaches it, so the pacing never starts. `TestOverloadModel` gives each member a limit of messages a second, on
the fake clock. With 9,000, and 245 clients that went from 10,000 commits a second to 60,000 for 3 s, the ring collapsed and **stayed so after the load had fallen**: commits took 3.3 s and rising, and no read ended.

The chain: a client's batches in flight grew with the square root of the latency, so the queues grew until a relayed request took 500 ms. Every client then repeated its requests at the leader, probed all members, and
had the leader confirm its reads. Each remedy sent more to the one member that all need.

## Changes

| Change | Why this way |
|---|---|
| A client's interval between batches is at least its latency over 16, for each one in flight. That leaves about four | A fixed window would make a save wait for another's lease holder. The least of four latencies ignores such waits |
| That latency is at least the time without any result | At a sudden start no answer has told the client anything yet |
| The leader's rate of requests counts probes | A leader that was busy with probes never reached the rate at which clients use relays |
| A relay waits while any result comes from the leader, for up to 3 s. A client probes a quiet relay before it leaves, and allows for its last latency | Slow was taken for dead |
| A relay's probe of a follower is hedged after 50 ms, and no longer given up | Each reader of that batch then asked the leader |

A dead relay is still left after 164 ms. If only the leader's messages to one relay are lost, the longest call is 707 ms instead of 554.

## Results

Each column adds to the one before. A run has 0.3 reads for each commit, and starts from an idle ring. The figures are the commits a second and their median in the overload's last second, and the median two seconds after it. One run each.

| Clients; messages a second; commits offered | Before | The interval | The silence, and probes in the rate | Waiting relays | Hedged probes |
|---|---|---|---|---|---|
| 245; 9,000; 10,000 and 60,000 | Collapsed | 60,089 at 133 ms; 34 ms | | | |
| 245; 9,000; 20,000 and 40,000 | | Collapsed, with probes in the rate | 40,162 at 89 ms; 52 ms | 40,042 at 95 ms; 58 ms | |
| 245; 6,000; 10,000 and 40,000 | No end within 200 s of real time | Collapsed | 40,417 at 269 ms; 69 ms | 40,324 at 286 ms; 69 ms | |
| 495; 9,000; 20,000 and 40,000 | | | | | 38,581 at 215 ms; 79 ms |
| 495; 6,000; 10,000 and 40,000 | | | No commit at all | 31,105 at 1.1 s; 1.6 s. Reads stall | 24,947 at 1.9 s; 2.3 s. Reads stall |

**The last row was still a collapse**, and the hedged probes did not help it, although they removed its 2,994 calls of `ring.ConfirmLeadership`. The next section has its causes. The model shares a link equally among connections
and charges each message, so the one connection between two members gets a 500th of it, where TCP would put the waiting messages into one packet. A real leader took about 20,000 requests a second with 70% of its network's thread.

The model has no cost for CPU time, no leases under change and no stores. On 245 machines the ring took 60,000 saves a second with no failure, and was not overloaded, so none of this has been measured on separate machines.

## 495 clients

The members' messages by method showed two loops in that row.

- **The leader's link filled with bytes, not messages.** A commit is about 100 bytes for each of four followers. Eight uncommitted entries of up to 1 MiB then queued for seconds, ahead of heartbeats and answers. An entry that is
  300 ms late is *overdue*, and blocks the reads that need a commit index. Relayed commits timed out, and were sent again.
- **The followers' links filled with probes**, 17,500 each in 7 s beside 12,500 relayed requests. A client that had waited for 200 ms probed every member each 50-150 ms, and a relay tripled its own probes once they took 50 ms.

Real peers had a third, which the model lacks: a group of saves bypassed the limit on batches in flight.

A client that uses relays is *one of many*. Whatever it sends in reaction to a delay is multiplied by hundreds, so it now follows stricter rules than the 16 clients of `bench ring`.

| Change | Why this way |
|---|---|
| The leader has at most 512 KiB uncommitted | The backlog then waits in its process, and reads pass it |
| One of many clients waits for its latency between batches, for each in flight, and for proportionally less below 30 ms. Groups do too. A batch fits a relay | A window needs no measurement by the ring, acts at once, and gives each client the same share. Half of the latency left commits at 70 ms behind three relays of 14,000 messages a second, against 42 |
| It probes one member in each round, and then the leader that this one names | 6,830 probes from 100 clients in a failover became 2,490 |
| A relay's batches are a quarter of its reads' latency apart, and its hedges allow for that latency | The latency of its probes alone missed a queue at the leader: 41,000 commits a second against 53,000 |
| Entries are a third of the last commit's time apart | Each costs the leader about 20 messages |
| A waiting commit request counts as 20 requests a second | Clients that wait send few requests. The rate fell below 4,000, and all left the relays |
| The log omits a batch's lease request. A failed relay's clients spread over all others | Not measured by themselves |

`TestOverloadModel -commits.clients 495 -commits.packets 6000 -commits.rate 10000 -commits.overload 9 -commits.recovery 6` offers 90,000 commits and 27,000 reads a second for 3 s. The leader's link could carry about 60,000 commits and nothing else.
One run each, with one change off in a scratch build:

| | Commits a second in the backlog's seconds 2-6, thousands | The reads' median in the overload, ms | The commits' median in the first second; in the last, ms |
|---|---|---|---|
| Before, with only 60,000 offered | 15, 23, 32, 13, 0.5 | None ends | 457; 7,794 |
| **Now** | **50, 50, 53, 53, 51** | **80** | **135; 41** |
| No limit on uncommitted bytes | 38, 35, 24, 38, 4 | None ends | 154; none ends |
| No stricter window | 50, 48, 54, 49, 51 | 102 | 255; 39 |
| Probes of all members | 49, 50, 49, 50, 49 | 82 | 243; 41 |
| Relayed batches 2 ms apart | 40, 43, 47, 44, 44 | 204 | 201; 43 |
| Entries 2 ms apart | 47, 48, 51, 49, 49 | 78 | 158; 74 |
| Waiting requests not counted | 50, 50, 53, 40, 40 | 79 | 139; 41 |

The commits' p99 is within 1.45 times their median throughout that backlog, and the latency is normal in the second after it. The guess had been that the clients' windows would matter most. The leader's bytes do.

| Other loads on the model; the commits' p50/p99, ms | Before | Now |
|---|---|---|
| 495 clients, 14,000 messages, 30,000 commits a second | 37/71 | 25/38 |
| The second in which its leader is killed; the fourth | 361/714; 71/178 | 43/230; 37/63 |
| 6,000 messages, 10,000 commits and 30,000 for 3 s, with the leader cut off | | 54/104 again 3 s after the fault |
| 1,000 clients, 9,000 messages, 40,000 commits, with the leader killed (before the relays used their reads' latency) | | Keeps up; at most 1.0 s at p99 |
| No limit on messages, 30,000 commits: 495 clients | 12.4/18.9 | 12.6/19.4 |
| 245 clients | 12.9/16.6 | **14.6/21.6** |

**A fault that the model missed.** A group's interval at first followed the latency without a limit, and a group waits for all of it. On real processes, saves that began while the leader was paused took up to 2.97 and 3.00 s, against 0.79 before the change.
With a limit of 50 ms they take at most 0.87 and 0.84 s (six pauses of 2 s in each run; the thresholds for relays lowered so that 12 mounts use them).

`bench ring`, on four or six cores of a busy machine, three alternating runs:

| | d022bbe | Now |
|---|---|---|
| 16 clients: thousand commits a second; p99, ms | 123, 114, 125; 47, 47, 52 | 112, 122, 121; 56, 48, 48 |
| 300 clients | 128, 103, 106; 133, 268, 309 | 120, 120, 81; 158, 127, 543 |
| Their pause after a killed leader, ms | 35, 29, 33 | **45, 49, 56** |

That pause is the price of probing in turn.

## Whole saves above their capacity

`bench overwrites` on local peers with their data in memory, and with those lowered thresholds. One run each. Nothing failed, and no answer was wrong.

| Load | Saves a second, in intervals of 5 s | Afterwards | The first limit |
|---|---|---|---|
| 8 peers on one core, with `repair_rate` scaled to that share and `archive_delay` of 30 s. 1,800 a second for 60 s, then 500 | 1,357-1,735, with a mean of 1,560 and no trend | The median is 13 ms in the interval after the backlog's end | The peers' core: 100% busy |
| 12 peers on two cores, with the defaults and before the redrafts. 3,750 a second for 60 s, then 1,000 | 1,330-3,200, and **170-970 from 140 s on** | The backlog ended at 175 s | The peers' cores. We infer that the archive took them: each peer had sent about 350 MiB by then |
| 8 peers with free cores and `archive_delay` of 60 s. 480 a second for 5 minutes | 480, at 6/15 ms (p50/p99) and at most 48 | Unarchived bytes stay at 44-125 MB, goroutines at about 120 on each peer, and a peer's memory levels off at 215 MiB | None. A member's memory still grew by 0.35 MiB a second, as its log and memtable filled |

Two further runs of the first row stalled for 25 s. Another program had taken that core at a real-time priority.

### What stands in the way

| Load | Measurement |
|---|---|
| Members that take only 3,000 messages a second, from 495 clients that start at once | The model still collapses. A member never measures the 4,000 requests a second from which clients are careful, and one message from each client takes 165 ms |
| Peers with much less than a core each | The archive's rate is fixed, and yields only to reads. Its 6.25 MiB/s take a fifth of a core, which is a tenth of a machine with two. [Later runs](bugs/archive-does-not-yield-to-saves.md) attribute 19 to 30% of the rate to it, and had no urgent round |
| A rate within 10% of the best | The first row varies by 13% about its mean, on a machine with a load average of 100 |
| Large backlogs | The leader's queue holds a batch of each client, about 1 s in the model. A directory's batch waits in it too |

None of this has been measured on separate machines.
