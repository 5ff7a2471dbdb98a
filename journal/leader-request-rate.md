# The leader's rate of requests

## Problem

On 245 machines, loads and 14,850 saves a second together collapsed: a save took 23 s. The leader's cores were not the limit. Its network path, a
tunnel with one thread, was 70% busy at about 20,000 requests a second, and Raft shares it, so followers were dropped from the in-sync set. Each peer
had sent 2,380 commit requests, 5,500 probes to all members, and 1,000 reads. The saves alone took 100 ms at the median.

**A wrong guess:** that pacing batches by the number in flight would keep their rate low ([read-leases.md](read-leases.md)). That was checked only with 16
clients, which have thousands of transactions a second each and so share requests anyway. A peer with 60 saves a second sent one request for each.

## Options

| Option | Verdict |
|---|---|
| A client waits for half of its smoothed latency between batches | To get 10,000 requests a second from 495 peers the latency must be 100 ms, so the leader stays saturated, with reads and Raft in its queue |
| The same, with several times the latency above its minimum | One slow sync, or a wait for a lease holder, would then slow a lone sequential writer severalfold on an idle ring |
| The leader divides a budget by the number of writers | 495 occasional writers would slow the one that unpacks a tree |
| The leader measures its request rate, and scales an interval every 200 ms until that meets a budget | Chosen. It is zero on a quiet ring |

Only the last was built. The budget is a constant, 14,000 requests a second, of which commits get at least 5,000. A leader on a real network card has taken
41,000-89,000 reads a second, and there the constant costs latency at the peak that an adaptive budget would not. Each batch in flight adds half of the interval, which
backs off when the leader is too slow to say so. A directory's batch of several operations is exempt.

Three more sources of messages were removed:

| Source | At 495 peers with 60 saves a second each, by calculation | Change |
|---|---|---|
| Receipts | Up to 4 more messages for each save of a peer with no other commit in flight | None from 2,000 commit requests a second |
| Lease renewals | 5,000 reads a second, and 10,000 probes of followers | A commit renews the leases if they are in use. Its entry proves the term, as the probes do for a read |
| Probes for another leader, during each call that takes 200 ms | 7 a second to each member from each waiting peer | None while some call has succeeded within 200 ms, or twice the smoothed latency up to 1 s |

## Result

On the fake clock, with a round trip of 0.4 ms and no cost for a message, 100 clients that offer 30,000 commits a second send 14,000 requests a second, and a
commit takes 3.7 ms at the median and 8.7 at p99. The wait grows with the number of clients: for 495 it is about 20 ms at the median, by calculation. So a
median of 25 ms for the whole save is out of reach at this budget. A writer that commits every 50 ms sent no renewal. None of this has been measured on separate machines here.

`pumalo bench ring --phases commits --duration 4s --identities 50000`, alternating on a machine with a load average of 90-110:

| | 62e90e5 | Now |
|---|---|---|
| Commits a second | 173,000, 114,000, 192,000 | 180,000, 175,000, 154,000 |
| p99, ms | 30, 51, 28 | 35, 33, 43 |

## Relays

The budget was too high, and it did not bound reads. On 495 machines the peak collapsed again: saves took 13/23 s (p50/p99), and the layers of a cold task 3.5 s at the median but 22.6 at p90, on peers
that were 42% idle.

| In 65 s of that peak | Calls of a peer | A second, at one member | Mean, ms |
|---|---|---|---|
| `ring.Commit`, at the leader | 756 | 5,800 | 235 |
| `ring.Read` and `ring.ReadRecords`, at the leader | 1,123 | 8,600 | 51-63 |
| `ring.Probe`, at the four followers | 2,269 | 4,300 | 9.5 |

A read is answered on the connection's reader, like a probe, so the 40 ms between them are a queue in the leader's network path. A commit passes that queue three times or more: as a request, as a Raft entry and its
acknowledgements, and while it waits for the entry before it. That also explains the 35-46 ms of a commit on 245 machines, where a read took 13-17 and a probe 4.6. Two loops fed it. A commit confirms the table of
checkouts for 250 ms, so slower commits made every open read that record. And every thread read the save rules when they expired; one now reads them ahead.

| Option | Verdict |
|---|---|
| A lower budget | Reads alone were 8,600 a second, and a crowd's start has 60,000. Commits would wait 100 ms and more for their turn |
| Priority for reads in the leader | The queue is in front of the process |
| Reads under a leader lease, without probes | Spares the followers, which were not the limit |
| Followers answer reads | Leases are granted and revoked in one table. That table would have to be split, or asked |
| Peers as relays | More of them, but they lose up to half of their CPU time, and would have to be elected |
| Followers as relays | Chosen. A read is then one message for its client instead of three, so the followers get fewer than before |

By calculation for that peak, each follower gets 3,600 requests a second, and the leader at most 2,000 batches. A request takes one more round trip and about 2 ms in batches. While relays are in use
the leader keeps one entry in flight instead of two, because an entry costs it six messages for each follower. Relayed reads do not count against the budget for commits.
A client with more than a 48th of the leader's requests uses no relay, so `bench ring` with 16 clients is unchanged.

On the fake clock, with 100 clients that check every commit and read (`TestRelayedRequestsSurviveFaults`, one run), the longest call was:

| Fault | ms |
|---|---|
| A relay or the leader is killed | 6-9 |
| A relay falls silent | 155 |
| The leader's messages to one relay are lost | 554 |
| The leader and one relay are cut off | 956 |

A client that counted one confirmation too many failed `TestRelayInAMinorityConfirmsNoRead`. Twelve seeds of the simulation passed with every small request relayed.

The first version tried the next relay 20 ms after each failure, and kept a relay until it failed. Reading it again showed two faults. With only the leader upgraded, nearly every request would have failed once and
probed all members. And a rolling restart would have left all clients on one or two followers. The pause now grows, and the choice expires.

Real processes, with the rates multiplied so that 16 mounts use relays: 28,800 saves, while a follower, three peers and the leader were paused in turn for 3-4 s, and then the next leader and a peer were killed.
None failed, no read was wrong, and they took 28/469 ms (p50/p99), at most 751. That is one run. The gain at a loaded leader is not shown: [the run on 245 machines](time-at-full-size.md#relays-owners-and-tiles-on-245-machines) had a starved ring, and slower saves than before the relays.

An independent tester (a model) [relayed every small request](directory-owners.md#an-independent-test) under faults and in rolling upgrades, and found no wrong answer. The simulation's own seeds have too few clients to use a relay.
