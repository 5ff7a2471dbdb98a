# When the archive encodes, repairs and waits

## Problem

Three demands pull apart. Peers that leave for good, 5% an hour, must be replaced. The 60% that leave every evening must
not be. And a new block has only three copies until it is archived.

## Who assigns the slots

| Option | Verdict |
|---|---|
| Each bucket's encoder chooses its own holders | 4,096 holder sets instead of 32, and so 128 times the chance that a mass failure breaks one |
| Rendezvous hashing over all peers | Every join moves slots, and nothing can wait for an absent peer |
| A leader in each group | 32 elections, and no view of the peers' load |
| The overlay root of a fixed key, as for collection | During an upgrade that root may run the old release, and nothing would be archived |
| Whichever peer last announced itself; the lower node ID wins a tie | Chosen. Old peers forward the multicast and do not answer |

Plans need no consensus, because no removal depends on one alone. `TestPlansOfTwoPartitionsMerge` lets both sides of a
partition shrink the code, and then heals it.

## Telling a night from churn

| Signal | Verdict |
|---|---|
| A slot has been absent for longer than a night | At 5% an hour, half of a group is gone by then |
| A limit on the replacements each hour | Churn needs 5%, and a night at that rate still copies everything |
| Many slots of one group are absent | Churn reaches 24 of 60 by chance about once in 100 days in some group, which then stops repairing |
| The cluster has fewer than 80% of its usual peers | Chosen. Peers that leave for good are replaced by new ones, and 600 peers have little noise |

Outside a shortage a slot waits for an hour, and a group for 7 such slots (6 since the code is 33 of 60). Repair reads whole blocks however few fragments
it replaces, so that threshold divides the disk reads, to about 7 MB/s for each peer. In `TestChurnIsRepairedLazilyAndOnce`, a
day of churn lost 2,123 slots and moved 1,943, and no group had more than 13 of its 28 spare slots absent. The price is paid
in a mass failure during such churn: with 30% of 600 peers failing, a group that lacks 10 slots breaks with a probability of
13%, against 0.13% for a whole one. A threshold of 3 would cost 16 MB/s of reads.

Wrong guess: that the shortage rule covers the morning too. It ends when 80% are back, and the rest, absent for 14 hours,
were then overdue at once. An absence now starts to count only when the shortage ends. With departures and arrivals spread
over up to three hours, `TestEveningAndWeekendMoveAlmostNothing` moves no slot.

## The window before archiving

The first plan was a delay, with an early round once replication's survey had missed a member. The durability model showed
that the window decides the time to a loss, and the code hardly matters.

| A holder's silent failure is followed by | Mean years to a loss |
|---|---|
| Nothing; the delay is 5 minutes | 0.05 |
| Both survivors encode after the survey, every 5 s with a timeout of 3 s | 130 |
| The same after a probe, every 0.5 s with a timeout of 0.5 s | 5,000 |

A fourth and fifth copy at the save would do as well, at the cost of the save path. Encoding within a second would cost 60
requests for each block. The probes cost 0.6% of a core while a peer has blocks that wait (30 local peers, 1.18% against
0.54%), and nothing afterwards.

The model and the simulation then found two gaps:

- A joining member holds new blocks, but only complete members watched. That was nine times the risk of the healthy state.
- A writer with an outdated holder list puts a copy on a substitute, which no member watches. One of 11 simulated runs lost a
  block that way. A substitute now encodes each block at once, and lists only its own blocks to do so. At first it did so
  at its next probe, up to 0.5 s later. One of about 130 runs lost a block in that time, and the model gave 1,050 years in all, so
  the round now follows the write itself, at most four times a second.

A probe that was merely late also started those rounds, at the full repair rate, on links that were full already. A partner from which other data arrived in the last
250 ms of the timeout no longer counts as silent. If it has just failed, the next probe shows that within 750 ms, and the model allows 1 s.
Skipping the probes of partners that were heard recently was rejected on paper: at the peak a peer hears from a given partner about once in 3 s.

## Late probes on full links

Those 250 ms were too few. Answers behind a long queue arrive 500 ms apart, so a slow partner was silent in about every other probe, and each time the
whole backlog of its buckets was sent. A longer timeout would expose every failed holder's blocks for longer. These changes do not:

| Change | Test that fails without it |
|---|---|
| A probe is repeated every 175 ms until it returns, so a slow partner's answers arrive steadily. A prompt partner gets no more probes | `TestFullLinksSendNoFragments` |
| Data that arrives at any time during the probe counts | `TestGrowingQueuesStartNoUrgentRound` |
| The rounds start as before, and are canceled if every newly silent partner answers that probe within 3 s. The next missed probe starts them again | `TestOnlyAnswersOfAllSilentPartnersCancelAnUrgentRound` |
| When a silent partner recovers, the rounds for those that are still silent are repeated | `TestUrgentRoundIsRepeatedWhenOtherPartnersRecover` |

The last closes a gap that the tests found. A round skips all silent peers, so with many late probes it had no write quorum, and it was never repeated. The blocks
of a holder that really failed then waited for their ordinary round.

A holder that answered promptly until it failed is detected exactly as before. One that was already slow is detected within 1 s of the arrival of its last data, instead of 750 ms.
That is the model's time: the wait for the next probe, and its timeout.

Eight peer processes in one network namespace had 96 MiB unarchived, and an `archive_delay` of an hour. `tc` limited the requests to each peer to 20 Mbit/s, with a queue of 4 MB.
No peer failed. The machine had a load average of 100 to 150, and most runs of the old and the new build were simultaneous.

| Fragments sent, MiB | Before | Without the second change | All changes |
|---|---|---|---|
| Other traffic keeps each queue at 0.2 to 1.3 s, for 20 s | 40, 106, 40 | 73, 0, 36 | 0, 0, 72 |
| Each peer saves three files of 6 MiB | 378, 374, 322, 240 | | 40, 54, 64, 52 |
| The time of those saves, s | 32, 32, 31, 27 | | 18, 18, 21, 22 |

The saves also made 150 to 240 writes to substitutes, which archive at once by design. A first run of the saves did not wait for an active archive, and is omitted.

The first row shows no certain gain: a sudden delay still starts a round, which sends until the answer arrives. The changes were not measured apart under the saves.
Wrong guess: that repeats and cancellation would suffice, as they did with constant delays on the fake clock. A growing queue spreads the answers.

With processors instead of links overloaded, a probe took 12 ms on average, and the builds made as many: 4,285 and 5,610 against 4,258 and 5,816 before.

## Idle peers

The first version polled the block store three times a second, and probed its partners each minute to learn their release.
An idle peer had 0.07% of a core to spare, so both now follow changes of the store. What remains is one multicast every 15 s,
which carries a token for each group; an encoder surveys a group only when its token or a bucket has changed.

Two local clusters of 100 peers side by side, after 200 MiB and 3,000 small files, one run, as mean (p99):

| Minute after the writes | Without the archive | With it |
|---|---|---|
| 1, CPU | 0.28% (0.37%) | 1.69% (2.00%) |
| 3, CPU | 0.22% (0.35%) | 0.27% (0.48%) |
| 8, CPU | 0.20% (0.26%) | 0.23% (0.28%) |
| 8, open descriptors | 115 | 120, from 220 |

Encoding left about 10 MiB more anonymous memory for five minutes, in connections and buffers. Additions use the connection
for small messages, which closes after five idle minutes and not after an hour.

## The cost to the foreground

On 32 four-core machines, a switch that was not committed stopped or slowed the archive between runs of the shot load, with a backlog
throughout. p50/p99 in ms:

| Each peer sends | Runs | Mean | p99s | Saves/s |
|---|---|---|---|---|
| Nothing | 8 | 226/596 | 497-697 | 13,000, 14,500 |
| 12.5 MiB/s, each request paced | 8 | 251/673 | 560-821 | 13,100, 11,500 |
| 3.1 MiB/s, each request paced | 8 | 232/600 | 537-661 | 12,500, 13,300 |
| On other machines: nothing | 7 | 232/569 | 487-697 | |
| There, 12.5 MiB/s in bursts of 4 MiB | 3 | 263/569 | 525-613 | |

The guess was that a burst, which fills a gigabit link for 30 ms, delayed the loads. Pacing each request gained nothing beyond the noise
(11% at the median, against 13%); it stays because the lower rate was measured with it. The cost follows the bytes. A profile of 64 local
peers is flat: 30 ms of CPU for each MB of fragments, a quarter in system calls, and a twentieth in encoding.

3.1 MiB/s is too slow: the studio's peak of small saves needs 3.9, and its fragment repair would keep an encoder busy for three quarters
of the time. The default is now 6.25 MiB/s, which by interpolation costs 5%; it was not measured. Slowing down only while the local mount is
in use was not built, because a busy machine also receives from idle ones.

While blocks only wait, the probes add 3.5% to the CPU time of 64 local peers under the shot load.

## Dropped

After a restore, `status` reported the bucket as recreated for ever. A collection's mark can prove it whole, and that was
built and passed its tests. It was dropped before it was merged, for an automatic check that also covers corrupt copies and
holders that were away (replica-placement-and-repair.md).
