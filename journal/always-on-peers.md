# Always-on peers, and mass absence

## Problem

Artists switch their workstations off at night, and render nodes stay on. With 60% of the peers off, a fifth of the buckets
lose all three holders, and the code of the archive needs more than half of its fragments. Repair also copied everything
that the absent peers held, every evening.

The figures are from `go test ./internal/replication -v -run 'AlwaysOn|MassFailure|Night|Gradual'`, with `-full-scale`
where they name 100 peers: the real overlay, store and replication code on a fake clock, network and disk. Dead peers are
silent, as after a power cut. These runs use a stand-in for the archive, except for the gradual evening.

## How others know that a peer is always on

| Option | Outcome |
|---|---|
| A flag in each bucket's published state | Not built: the previous release reads any value above 1 as a member |
| A field in the overlay's contact | Not built: the status changes while a peer runs, and a contact is its identity |
| One key that all of them publish, and a flag in the answers to stores, surveys and loads | Chosen. A lookup only sets the flag, because after a mass failure it can omit live peers |

Without a setting, a peer needs 96 hours of uptime. A workstation that is left on from Friday morning to Monday evening
runs for 81.

## A failure at night

With one always-on copy of each bucket, the night had no redundancy: the archive needs over half of its fragments, and repair
waited for the morning. One failed render node of four made up to two thirds of the files unreadable.

`go test ./internal/archive -v -run NightSpace -night-peers 100 -night-always-on 40` stores 128 blocks of 256 KiB, switches the
workstations off, and has one always-on peer read the blocks one by one. Bytes on always-on peers for each byte, copies + fragments:

| Always on, of all | Release 1b1435e | Now | A read from copies: requests, bytes | From fragments |
|---|---|---|---|---|
| 4 of 12 | 1.00 + 0.57 | 2.00 + 0.57 | 75, 0.59 times | Too few fragments |
| 12 of 24 | 1.39 + 0.93 | 2.00 + 1.31 | 105, 0.82 times | 1,742, 1.31 times |
| 12 of 100 | 1.00 + 0.22 | 2.00 + 1.26 | 106, 0.83 times | 1,665, 1.25 times |
| 40 of 100 | 1.30 + 0.73 | 2.00 + 1.17 | 120, 0.94 times | 5,008, 1.16 times |

A read from copies is below 1 because the reader holds some blocks itself. No load was timed.

| Option | Outcome |
|---|---|
| One copy, and enough fragments | Not built. It would save one byte of 3.2, but a new save has no fragments yet, few peers cannot hold a useful code, and after a failure that peer's blocks take 16 to 40 times the requests |
| Two copies | Chosen for one failure. It covers a save from its acknowledgement, and two peers suffice |
| Three copies, from twelve peers on | Not built. By calculation 3.7 instead of 3.2 bytes with 40 of 100, and about equal with 12. A render farm is often one zone, which would then have every copy |
| Two copies, and enough fragments from twelve peers on | Chosen for two failures. Only the buckets that lose both copies are read from fragments, until they are restored |

### Fewer always-on machines than a block needs fragments

33 of 60 needs 35 machines with one slot each. The first answer gave one peer up to four slots of a group (commit fbb11cc). That
looked free, and broke the promise about 30% of the peers. Share of 4,000 random such failures that left some group undecodable:

| Always on, of all | 12 of 24 | 16 of 40 | 12 of 100 | 20 of 100 | 30 of 100 | 40 of 100 |
|---|---|---|---|---|---|---|
| No peer marked | 0 | 0 | 0.03% | 0.03% | 0.03% | 0.03% |
| Several slots on a peer | 0.5% | 1.3% | 12.9% | 4.4% | 0.8% | 0 |

Commit 116e0e9 replaced it with mirrors, which leave the slots on distinct machines. The always-on peers store as much as before, and
the cluster stores the mirrors in addition: 0.38, 0.49, 1.02 and 0.76 times the data in the first four columns, and none in the last.
A second, narrow code on the always-on peers was not built: 11 fragments of a 9-of-16 code add 1.22 times in every case.

### Who encodes

Two copies put two thirds of the encoding on the always-on peers, and the guess that this would not matter was wrong. Years to a loss of
archived data in the studio's model (`test/durability`), where always-on peers leave for good as often as the others:

| Always on, of 600 | 60 | 120 | 180 | 240 |
|---|---|---|---|---|
| One copy, any member encodes | 0.16 | 300,000 | 440,000 | 460,000 |
| Two copies, any member encodes | 0.0008 | 0.017 | 3,400 | 110,000 |
| Two copies, the workstation encodes | 54,000 | 110,000 | 100,000 | 150,000 |

The busiest encoder falls behind the repair of fragments. So the workstation encodes while under two fifths of the peers are always
on; above that, the workstations would be the busiest. The model has no mirrors, and was not run with fewer than 60.

### Too few of them

An always-on peer used to be preferred only up to five times the mean number of buckets, so that two marked machines would not carry
every save. With 12 of 100, that leaves a tenth of the second copies unplaced although there is space. Commit a1e099d removed the
limit: only space counts, and a peer that is nearly full gives up second copies before last ones. The cost is that few always-on peers bound the
cluster's rate of saves. Marking 3 of 24 running peers moved every bucket in 33-38 s, and copied 1.9 to 2.1 times one copy of the data.

A save seeks as many always-on copies as its bucket has such members, because any other would be handed over within seconds. A writer's
cached members can predate a move. It then learns from their answers that they are substitutes, and adds always-on copies. For that
reason it uses no receipts for a bucket that seems to lack one.

That missed a writer whose list of always-on peers, refreshed about every 30 s, also predates the move. It used receipts, the former members
sent them, and the leader committed a small save with no always-on copy, against the manual's promise of two.
`TestReceiptsOfFormerMembersDoNotPrecedeTheAlwaysOnCopies` found none in 10 of 10 runs.

| Option | Outcome |
|---|---|
| No receipts while fewer than two always-on peers are known | Not built: a cluster without such peers would lose them for every save |
| No substitute sends a receipt | Not built: at night, nearly every save has an always-on substitute |
| A substitute sends none unless it is always on | Chosen. The writer sends them itself once the block is complete, as it already did |

## When repair waits

| Option | Outcome |
|---|---|
| Whenever the bucket has an always-on copy and is archived | Not built: a workstation that leaves for good must be replaced within two minutes |
| A budget of repair bytes that covers 5% churn | Not built: it copies 70% of the data in one night |
| When many of a peer's own partners are absent | Kept only for the first five minutes. Partners that leave one at a time are replaced one at a time, so it never sees an evening |
| The same, while the archive counts under 80% of the usual peers | Chosen. Churn keeps the count constant, and a night lowers it |
| Also for archived buckets without an always-on copy | Not built: their newest blocks would have one or two copies, and a small cluster that loses two peers would wait for days |

With that rule, 60 of 100 peers that left at once caused no copying. A gradual evening did: its first fifth looked like churn,
and the last fifth of the morning was copied as soon as 80% were back, which nobody had measured.

| Option for the evening | Outcome |
|---|---|
| Every bucket with an always-on copy waits an hour | Not built. Under churn, each new block of a waiting bucket goes to a substitute. The model's term for those would be 56 times larger, a loss every 190 years |
| A shortage from 98% | Not built. A studio that is 5% below its peak would repair nothing for four days |
| A peer announces its orderly stop | Not built. A suspend or a power switch announces nothing |
| Repair also waits while the count is below 98% and has changed by over 2% in the last half hour | Chosen. It needs two numbers in the plan, and covers the morning |

`go test ./internal/archive -v -run Gradual -evening-peers 100` has the real archive. 60 peers leave one by one over 90 grace periods,
and then return. Copied over absent bytes, in three runs with one always-on copy:

| | Evening | Morning |
|---|---|---|
| Only the shortage | 30%, 37%, 35% | 22%, 32%, 23% |
| With the transition | 2.8%, 4.8%, 3.7% | 4.9%, 5.7%, 8.1% |

What remains is the first two peers of the evening and the last two of the morning.

Only the third copy waits. A last copy is repaired at once, and a lost always-on copy after the grace period; neither recruits the third.

While repair waits, saves also go to substitutes, which cannot hand over to fewer than three members. They
now push what the members lack, or it would not be archived before morning.

## Saves right after a mass failure

Eight writers each make 30 saves of three blocks, from the instant at which 60% of the peers die. Two have no cached
locations. With 40 peers, none always on; mean duration in ms over five runs:

| Variant | 100-byte blocks | 64 KiB blocks |
|---|---|---|
| All six mechanisms below | 175 | 458 |
| None | 1,720 | 3,600 |
| Without remembering dead peers (one run, four writers without locations) | 925 | 3,600 |
| Without a hedged lookup before a creation | 186 | 481 |
| Without probing a stalled hop's backups in parallel | 181 | 481 |
| Without probing the whole routing table after three failures | 183 | 495 |
| Without two spare copies in flight | 215 | 458 |
| Without preferring always-on substitutes | 178 | 471 |

The guess was that the overlay's dead entries were the cost. It was the writer: it retried each dead holder whenever a
backoff of at most 5 s ended. A peer is now down until a background probe succeeds. The hedged lookup stays, because with
30% dead it lowered the slowest save from 6.0 s to 3.0 s. The last four rows are within the noise, except that preferring
always-on substitutes was slower where there were some (234 against 154 ms). Commit f01d3ae has them, and c255a81 removed them.

With 100 peers, saves of large blocks still took 1.4 s on average. Preferring substitutes that had just answered changed
nothing (1.5 s), and was dropped. The cause was the latency estimate: a substitute's latency included the wait for the dead
holder, so each substitution delayed the next. Measuring each attempt by itself gave, in three runs each:

| 100 peers | 100-byte blocks: mean, slowest | 64 KiB blocks: mean, slowest |
|---|---|---|
| 30% dead | 58-87 ms, 1.7 s | |
| 60% dead | 239-265 ms, 12.3 s | 680-780 ms, 13.6 s |
| 60% dead, the others always on | 144-157 ms, 6.7 s | 520-560 ms, 8.7 s |

No save failed. A writer still meets each dead peer once. Probing all known peers after a few failures would end that
sooner, but on an overloaded network it would open a connection between every pair of peers, so it was not built.

## Reads right after a mass failure

A reader without cached locations took up to 9.7 s among 100 peers, and one failed although a holder was up. All three
roots of its bucket were dead, and the multicast that finds the block waited for the dead subtrees. The two overlay
mechanisms above did not help here either. A stalled read then started multicasts with timeouts of 0.6, 1.25 and 2.5 s: the
median is 1.7 s. The slowest of 39 reads took 5.2 s in four runs and 9.7 s in a fifth, and none failed.

A read fails after 8 s without progress, unless a request has outlived the transport's timeouts, which proves that its
holder is only slow.

## One timeout for an outage

With half of 100 peers off, the slowest failing read of a file took 13 s, and 17 s on separate machines. A file is many
fetches: its first blocks waited for dead peers or for the archive, and a later, unreadable one then started its own 8 s.

| Option | Outcome |
|---|---|
| A shorter timeout | Not built: a read after a 60% failure has needed 8.5 s to find its holder |
| One deadline for each call | Not built: through the mount, a file is many calls |
| Fail at once when the known holders are down and the archive lacks the block | Not built: an unknown holder may be up, behind dead roots |
| Search for the holders of all buckets from the first stall on, and count the 8 s from there | Chosen |

A late read then fails on the same evidence as the first: 8 s of multicasts that found no holder. The surveys use the multicast of
`status`, which earlier releases answer too. They replaced the list of recent failures that shortened the kernel's repetition of a
read. Replacing the stalled read's own multicasts too was wrong: only those find a block in a cache, and a reader that a partial
partition had cut off from all three holders then failed. With silent victims the slowest read took 8.3 s and 8.4 s, against 13.3 s.

With the search of the caches restored, four trials with killed victims on four overloaded cores took 9.3 to 10.8 s, so one failed. A stalled
read reconstructed its unreadable blocks every second, and now waits 4 s after a conclusive attempt. Nine trials on six cores then took 8.3 to
9.4 s. The tenth took 12.2 s and failed, while a second cluster of 100 peers started on the same cores. The retry and the cores were not changed
apart, and the silent trials were not repeated.

## A late move failed a test by chance

`TestSavesContinueWithoutUsableAlwaysOnPeers/full` failed in 2 of about 60 runs, since 1.8 or 2.9 MB were copied in the 15 minutes that it expected to be quiet. An independent tester (a model) printed every peer's bucket count
each minute, in about 140 runs. None moved back and forth, and the always-on peers never changed after the second minute. Five had one move of 1.5-2.6 MB in the fifth or sixth minute, between two other peers with 20 or 21 and 14 buckets.
Such a pair is just above the threshold, and is found only when one's random sample includes the other, at intervals that grow to 10 minutes. No run had a move as late as the failures, so that this caused them is inferred from their sizes.

The test still requires that nothing moves to or from an always-on peer, and 15 minutes in which nothing is copied. Two such periods with a move between other peers may now precede those.
