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

## Too few of them

Giving every bucket an always-on member would send a copy of all the studio's saves through two links if only two
machines were marked. So one is preferred only up to five times the mean number of buckets, and `status` counts the rest.
Buckets leave it only at three times that limit or when it is nearly full, because each peer's estimate of the cluster's
size differs, and equal thresholds would move buckets back and forth. Marking 3 of 24 running peers moved every bucket in
34 s, and copied 0.83 times one copy of the data.

A save seeks an always-on copy only if its bucket has such a member. Any other would be handed over within seconds.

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
and then return. Copied over absent bytes, in three runs:

| | Evening | Morning |
|---|---|---|
| Only the shortage | 30%, 37%, 35% | 22%, 32%, 23% |
| With the transition | 2.8%, 4.8%, 3.7% | 4.9%, 5.7%, 8.1% |

What remains is the first two peers of the evening and the last two of the morning.

While repair waits, saves go to the one member and two substitutes, which cannot hand over to fewer than three members. They
now push what the member lacks, or it would not be archived before morning.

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
