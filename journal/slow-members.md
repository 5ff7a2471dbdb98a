# Slow ring members, and the phases of a commit

## Problem

[On 245 machines](time-at-full-size.md#relays-owners-and-tiles-on-245-machines), hypervisors took 20-64% of some members' CPU time. The ring fell from 190 entries a second to 18-56 with a starved leader, and to 19-75 with
three starved followers. Nothing reacted: a leader handed over only when one write of its log took a second, and a follower left the in-sync set only after one lag of 100 ms, or when most of its lags exceeded 20 ms.

The 190 were no limit of a machine. While relays were in use the leader kept one entry in flight, and an entry takes a round trip and a sync, or about 5 ms.

A second run confirmed it. A member's stolen time and its mean sync rose together: 3% and 1.9 ms, 15% and 3.5, 23% and 5.1-5.3, 37% and 9.3. In that peak the ring applied about 2,870 entries in 56 s, and a relayed call took 66 ms.
Stolen time was about equal to busy time on those hosts, so the delay comes with each wake-up of a core.

## What tells a slow machine from a loaded one

| Signal | Verdict |
|---|---|
| The leader's commit latency | It rises with the load too, and a follower has none to compare |
| Round trips between all pairs of members | They include the queue in the leader's network path, which the load fills and a successor would inherit. Not built |
| Stolen time in `/proc/stat` | Used. It misses CPU quotas, other processes and `SIGSTOP` |
| The lateness of a 2 ms timer beyond 1 ms | Used, unless the process takes 60% of its processors. It read 0.42-0.50 on members that were stopped half of the time, and 0.01 on the others at a load average of 45 |
| The mean sync of the log | Used. All members sync the same entries |

A member is slow only beside a better one, so equally slow machines change nothing. A slow link is not detected, beyond the older rules for a follower's lag.

The comparison starts at 1,000 requests a second. A slow follower cannot be a standby, so dropping it weakens reads without a majority, and on a quiet ring that buys only milliseconds. For the same reason one follower always stays.

## The handover

The Raft library's transfer refuses proposals while clients still find the old leader, and leaves the last entries' outcomes unknown. So the leader holds proposals back, for 300 ms at most, until it has applied its log and the
successor has synced that. It then tells the successor to campaign. A late message costs an ordinary election.

Members keep the last verdict, so the successor drops its predecessor at once. Claims name the directory's known owner, which a new leader keeps. Leases do not survive: each peer renews its own with one read.
Each change of the leader within five minutes doubles the least tenure, from 2 s. Handovers that never help thus come about once a minute.

## Results

`TestCommitModel -commits.clients 245`: 30,000 commits a second on the fake clock, with a round trip of 3 ms and syncs of 1 ms. A paused member's messages wait for half of the time, in pauses of up to 30 ms. p50/p99 in ms after 3 s; one run each.

| Paused | d4a30f0 | Now |
|---|---|---|
| None | 21.4/31.1 | 12.6/16.4 |
| None, with one entry in flight | | 13.9/17.9 |
| None, with the old budget of 14,000 commit requests a second | | 19.4/28.6 |
| The leader | 28.9/61.4 | 15.6/21.9 |
| One follower | 28.9/68.4 | 17.4/23.4 |
| Three followers | 43.1/94.6 | 16.5/31.5 |

So on a healthy ring most of the wait was the clients' pacing, and not the single entry, as we had guessed. The limit through a relay is 10 ms. Relayed commits now get 7,000 requests a second for each follower that is not slow.
That costs the peers smaller groups of saves, and so more stores, which was not measured.

Real processes on one shared machine, at a load average of 35-47: `pumalo bench ring --rate 15000 --clients 120 --duration 4s --phases commits,commits`, with the logs in memory. `SIGSTOP` and `SIGCONT` made the same pauses.
The second phase's p50/p99 in ms, and entries a second; the builds alternated, one run each.

| Paused | d4a30f0 | fc3fffe |
|---|---|---|
| None | 6.2/20; 1,048 | 4.6/17; 1,561 |
| The leader | 12.7/58; 608 | 4.5/29; 1,541. The phase with the handover had 10.9/102, and at most 139 |
| Three followers | 32/89; 189 | 2.0/18; 3,232 |
| All five | 63/136; 86 | 51/127; 206. No handover |

More requests and entries cost the busiest member CPU time at this rate: 125 µs for a commit instead of 95 without pauses.

| Mean ms at the leader | Revocation | Queue | Its sync | A majority | Confirmation | Apply | Answer |
|---|---|---|---|---|---|---|---|
| No pauses | 0.01 | 0.45 | 0.15 | 0.25 | 0.33 | 0.24 | 0.10 |
| Three followers pause | 0.00 | 0.38 | 0.14 | 0.87 | 0.05 | 0.22 | 0.08 |
| All five pause | 0.19 | 3.29 | 1.02 | 3.74 | 15.88 | 2.68 | 1.27 |
| 224,000 commits a second from 16 clients, on a disk | 0.17 | 0.93 | 1.50 | 0.65 | 0.94 | 1.45 | 0.51 |

When all are slow, half of the time goes to the slowest of four confirmations. Only an in-sync set of fewer members would remove that.

In the simulation, members now report pauses at random during half of the rounds of faults. Seeds 1-24 passed, with 72 handovers.

## On 245 machines

One run each, of d4a30f0 and of ebd8e3f. **The second had quieter hosts**, so the gain is not all the code's. p50/p99 in ms.

| | d4a30f0 | ebd8e3f |
|---|---|---|
| 30,000 saves a second | 85/1,148, 53/1,260, 43/395 | 24/132, 29/108 |
| Their relayed call, mean | 54, 35, 24 | 12.5, 15.8 |
| 60,000 saves a second | | 35/1,094 |
| The peak's saves; its relayed call | 91/773; 66 | 24/260; 13.4 |
| Entries in the peak | 2,870 | 21,070 |

| Mean ms of a commit in that peak | Pacing | Revocation | Queue | The leader's sync | A majority | Confirmation | Apply | Answer | All at the relay | The peer's call |
|---|---|---|---|---|---|---|---|---|---|---|
| | 0.15 | 0.11 | 1.36 | 1.24 | 2.08 | 0.74 | 0.22 | 0.14 | 10.1 | 13.8 |

The leader's phases are 5.9 ms, of which a round trip and a sync are about 4. The relay adds 4.2 ms and the peer's own round trip 3.7. The wait for a group of saves, and their stores, precede these.

The measured pauses followed the stolen time: 1%, 4%, 12% and 30% beside 1%, 3-4%, 11% and 23%. The leader handed over four times in five minutes, and the one election in the logs took 9 ms.
But the successor first reclaims every peer's leases, over new connections. At 60,000 saves a second its batches waited 85 s in all for revocations, where its predecessor's four times as many waited 15. Two of those leaders lost only 2-4% of their
time over the whole step. So a leader must now be slow for 2 s instead of 1; that was not measured, and the figures above and before are from 1 s.

## The p99 at the highest rate

On a quiet machine it had risen from 20-23 ms at 62e90e5 to 26-34. One cause is the change feed: its rows in memory were one slice of about 9 MB, which `append` copied under the state's lock every 25,000 commits.
`BenchmarkApply`, for an entry of 300 commits with the feed; three alternating runs, in ms.

| | p99 | p99.8 |
|---|---|---|
| Before | 3.2, 4.1, 4.4 | 6.6, 7.7, 11.0 |
| The rows in segments | 1.6, 3.0, 3.3 | 4.7, 6.7, 7.4 |
| And the unwritten rows in slices of their last size | 1.9, 2.1, 2.9 | 4.8, 4.8, 5.0 |

Without the feed the old code had 2.7-4.2 and 7.1-8.3, so the feed is a small part. **Whether this closes the gap is not shown.** At a load average of 75-96, `bench ring` could not tell the builds apart before that change:
62e90e5 had 100, 28 and 30 ms, d4a30f0 had 30, 33 and 31, and the build with handovers 29, 36 and 31, at 224,000, 184,000 and 199,000 commits a second against d4a30f0's 172,000, 189,000 and 170,000.

## An independent test

An independent tester (a model) ran real processes on one shared machine, with the nodes' data in memory. Recording clients used names, attributes, appends, locks and exclusive creates, beside `bench saves`. `SIGSTOP` stopped a slow member for 10-40 ms at a time, about 70% of the time.
The checker reported each of 11 planted errors.

| Faults | Result |
|---|---|
| 15 handovers. In 11 the successor was killed within 60 ms: alone, with the leader, or losing its disk. In 4 a peer was reloaded | 22,682 events, no violation |
| 10 times, the leader and the only follower in sync were killed while three were slow. The leader returned with its disk, an old one or none | 17,669 events, no violation |
| Rolling upgrades from d4a30f0 and 62e90e5, then 7 and 5 handovers | 30,169 and 29,775 events, no violation |
| 3 handovers under `bench ring --clients 120 --rate 12000`, with relays in use | No wrong answer or error |
| 42 writers of frames in a directory of 15,000 names, with a collection each second. The owner and neighbors were killed, paused and emptied 13 times, with 16-68 calls of `StoreBlocks` in the 2.5 s before each | 19,527 acknowledged frames were read back after a restart of every peer; `fsck` was clean |
| The same during upgrades from d4a30f0, once with an old owner and once with a new one | No frame lost; `fsck` was clean |

It found that [the last running follower could leave the set](bugs/last-follower-leaves-the-in-sync-set.md), and that [`bench ring` waited for slow members](bugs/ring-benchmark-waits-for-a-slow-member.md).
Not tested on real processes: a slow disk, an owner's replacement for stolen time, and a ring above its capacity.
