# Faults, overload and the next scale

## Problem

A shot load should lose under 15% at p99 when 5% of the peers fail, and under 10% in two zones. Beyond that, each resource should level off and not collapse. Large studios have 3,000 machines
with 10 Gbit/s and 500 million files, which no run can reach.

## Methods

| Mark | Method |
|---|---|
| **Real** | 12 to 32 peer processes and three ring members on one machine, each in its own network namespace. `tc tbf` limits what each sends, with a queue of 8 MB, and `nft` drops packets. `bench crowd` and `bench farm` check every byte. Links and shots are scaled down to fit the cores |
| **Crowd model** | `test/crowd`: the real replication on a fake clock. It has no ring, mount, archive or processor time |
| **Event model** | Only the real schedulers, with [assumed processor costs](crowd-model.md#the-event-model) |
| **Durability model** | `test/durability`: none of the product's code but its constants |
| **Calculated** | Measured unit costs, multiplied |

The machine's 32 cores had a load average of 50 to 250 from other work. So real times are upper bounds, and differences under a quarter are noise. Each figure is one run, in seconds. No run had a wrong answer, and no load failed.

## 5% of the peers fail

The others' median/p99. The fault comes a third into the load, and a slowed peer has a tenth of its rates.

| Crowd model, 500 Mbit/s | No fault | Killed | Paused | Slowed |
|---|---|---|---|---|
| 500 peers, 256 MiB | 4.60/4.88 | 4.61/4.94 | 4.62/4.95 | 4.64/5.03 |
| 200 peers, 512 MiB | 8.82/9.34 | 8.90/9.34 | 9.01/9.53 | 8.90/9.43 |
| 30 staggered tasks among 500 peers: 1,200 tiles, then 32 MiB | 1.39/1.47 | 1.39/1.44 | 1.48/1.62 | 1.51/1.60 |

    ./crowd.test -test.run Model -test.v -peers 500 -readers 30 -shot-mib 32 -tiles 1200 -start-spread 4s -fault-time 1s \
        -uplink-mbit 500 -downlink-mbit 0 -round-trip 3ms -scenario crowd,killed,paused,slowed

The worst is 1.10 times. A paused holder costs each reader about one hedge, so remembering its silence would gain nothing, and was not built.

| Real, p99 | No fault | Killed, and the leader | Paused, and the leader killed | Slowed |
|---|---|---|---|---|
| Crowd, 1 of 20 peers, 100 Mbit/s, 128 MiB | 10.6, 10.5 | 11.2 | 14.4 | 15.1 |
| The same with 96 MiB | 9.2, 7.9 | 10.1 | 8.8, 9.5 | 9.3, 8.8 |
| Farm on archived shots, 1 of 20, 200 Mbit/s, 80 MiB | 0.57, 2.07 | 0.77 | 0.52, 0.74 | 4.6, on a machine with 1% idle |
| The same, unarchived | 0.59, 0.36 | | | 0.68, 2.5 |
| Farm on unarchived shots, 2 of 32, 128 MiB, a read-ahead of 4 MiB | 1.3, 0.67 | | 3.3, 3.1 | 7.2, 0.98 |

**On real processes the 15% is not shown.** The crowds took 1.0 to 1.4 times the mean without a fault, and the farms' tails up to 2.5 s more when paused, and 6 s when slowed. Two causes are known, apart from the noise.

- **The urgent archiving of new blocks.** [Both survivors](bugs/both-survivors-archive-the-same-blocks.md) of a bucket send its unarchived blocks at the full repair rate, and mostly the same ones: 490 to 660 MiB where about 260 are needed.
  The crowds of 96 MiB had 140 to 250 MiB of that, which is 0.6 to 1.0 s of every link. With 8 GiB unarchived on 495 peers it is 0.15 s, by calculation.
  Letting each survivor take half of the buckets first was not built: it delays the other half by up to a survey's timeout, and [the time to a loss](durability.md) has no such margin.
- **A frame waits for a slow holder**, [by design](overload-feedback.md#substitutions-on-245-machines): 4.0, 5.0 and 9.3 s at p99, against 0.30 to 0.34. What delays the loads beside a slow peer was not traced.

With about 860 copysets, 25 random peers of 495 have all copies of some bucket in 9% of the draws, by calculation. Its blocks are then readable only from the archive or a cache.

**The repair of whole copies did not slow a crowd.** With one of 20 peers gone for good, and a grace period of 5 s, three crowds of 96 MiB took 8.1, 7.9 and 8.0 s after 8.1 before. The peers pulled 40, 13 and 0 MiB during them, and made no search.

## Two zones

32 real peers with 200 Mbit/s and 400 Mbit/s between the zones, which is a fifth of 1 and 2 Gbit/s, load 256 MiB. The clusters alternated, and each ran two crowds.

| p99 | First crowd | Second crowd | Plain TCP | Shots between the zones, both ways |
|---|---|---|---|---|
| One zone | 12.1, 16.5, 14.6, 12.4 | 15.5, 20.2, 12.9, 15.1 | 12.2, 12.6 | |
| Two zones | 13.8, 15.1, 12.6, 16.7 | 13.4, 14.3, 12.3, 17.8 | 52, 49 | 0.12-0.18, and once 0.48 |

The means are 14.5 s in two zones and 14.9 in one, with a noise of 30%. Their link is typically used for under 1 s, so it is not the limit. The event model, at the full rates and with 512 MiB, has 4.90 s for two zones and 4.94 for one.

[A zone without holders](peers-without-storage.md#the-read-ahead-had-no-room) took 24.1 and 23.8 s before, at load averages of 134 and 115. It now takes 10.6, 9.3, 14.2 and 13.9 s at 135 to 160, and 9.2, 8.1 and 8.5 at about 70.
Its ten readers need about 8 s to send 512 MiB to each other at 480 Mbit/s. Without a zone the holders help, and they take 6.5 and 7.2.

## Pushed until it breaks

| Load | Measurement | First limit |
|---|---|---|
| Lossy links. Real: 12 peers, 100 Mbit/s, 64 MiB | p99 at 0, 1, 5 and 15% loss: 5.2, 6.1, 8.6, 14.5. Plain TCP: 5.6, 5.7, 9.1, 50 | TCP's retransmissions. It levels off |
| Slow links: the same with 10 Mbit/s | 55.8, as plain TCP. A bystander's save takes 0.5/6.5 | The link. 16% of the bytes came twice, because transfers counted as late |
| A shot of 256 MiB, with 24 MiB of memory cache and 16 MiB on disk. Real: 12 peers, 200 Mbit/s | 8.5, 8.7; the link needs 8.1 | The link. Holders send 6 shots instead of 2 to 3 |
| More tasks. Real: 12 peers, 50 Mbit/s, shots of 64 MiB, a task every 6, 2, 0.7 and 0.25 s for 12 s | Loads: 1.7, 20, 28, 41 at p99. Frames that got `EIO`: none, none, 16 of 206, 274 of 576 | The uplink. From 0.7 s the frames' three copies alone exceed it, and a save fails after the mount's `timeout` of 30 s |
| A night. Real: 12 of 20 peers fall silent, and 8 are always on; 100 Mbit/s, 128 MiB | 5.8 by day; 8.9, 8.6 and 8.9 at night. Nothing was repaired | The always-on peers' uplinks, which need 8.0 |
| Churn. Durability model | Below | The hour for which a fragment's slot waits |

**Full links start urgent archiving without any fault.** In the three overloaded farms the peers sent 680, 630 and 330 MiB of fragments, with `archive_delay` at an hour. That is the whole backlog, and up to 10 s of each link in one farm.
The likely cause is a probe that waits for over 0.5 s in its sender's own queue, to a partner that sends nothing else. It ends with the backlog, so it deepens an overload and does not sustain one. It has since been [reduced](archive-policy.md#late-probes-on-full-links).

### Churn

The studio of 600 peers and 40 TB, for ten simulated days: `go test ./test/durability -v -run ScaledChurn -churn-factor N`. Peers leave for good and without notice, and are replaced at once.

| Peers that leave in an hour | Missing fragments | Lost buckets | Repair's share of a link |
|---|---|---|---|
| 5% | 9% | 0 | 5% |
| 25%, before | 54% | 1,589 | 19% |
| **25%, now** | 24% | 1 | 20% |
| 50%, before | 79% | 15,817 | 32% |
| **50%, now** | 37% | 2,870 | 37% |

**This collapsed with idle links**, because fragments were repaired at an eighth of `repair_rate` however many were missing. A batch with a block that has lost over half of its parity now has the whole rate. A busy peer's throttle still applies, which the model lacks.
The model speeds up an encoder's whole queue, where the code takes the most depleted blocks first.

**Ten times the churn still loses data.** A slot waits an hour for its peer, in which 39% of a group leave, and the code tolerates 45%. Twice the churn already uses the margin: the estimated time to a loss falls from 1,500 years to 1, and was 0.45 before.
That estimator does not overlap two waits, so it is pessimistic. A sixth of `repair_grace_period` and the link's rate as `repair_rate` gave 190 years at twice the churn, before this change. At ten times, new blocks alone are lost every half year.
Machines that leave that often must join with `--no-storage`.

## 3,000 peers with 10 Gbit/s

The event model ran all 3,000, of which 1,000 have no storage and form a zone behind a link of 10 Gbit/s. It took 34 CPU-minutes and 8 GB. The crowd model does not fit with a shot of a useful size.

    go test ./internal/replication/swarm -run EventModel -v -timeout 2h -peers 3000 -no-storage 1000 -no-storage-zone -window-mib 192 -limit-downlink \
        -link-rate 1250e6 -zone-rate 1250e6 -stolen 0 -gibibyte-cost 400ms -read-cost 500ms -message-cost 10us -file-cost 200us

Those costs assume about 16 cores. **A shot of 1 GiB takes 4.2/6.4 s, where the link needs 0.86.** A reader receives 1.00 shots, the p99 sends 2.1, and 1.2 enter the zone. The layers take 3.0/4.7 s of that, and the rest runs at two thirds of the link.

| Layers, median/p99, with a third of the peers in that zone | 300 peers | 1,000 | 3,000 |
|---|---|---|---|
| A handshake takes 3 ms of two cores | 0.64/0.91 | 1.23/1.49 | 2.96/4.74 |
| `-handshake-cost 375us`, as on 16 cores | | 0.43/0.53 | 0.73/0.84 |

**The first limit is the handshakes at the holders of the first blocks.** Every reader dials one of their three holders before it has a neighbor, and all readers of a zone without holders dial the same one. So that time grows with the crowd.
The full run kept the cost of two cores by mistake, and was not repeated; the other cells have a shot of 16 MiB. No model has the ring: 3,000 peers renew 30,000 leases a second, and a leader has served 41,000 to 89,000 reads.

## 500 million files

All of this is calculated, for 2,000 storing peers, the studio's mean file of 2 MB, and its 108 million commits a day. The unit costs are from [the large tree](large-tree.md), [the ring's generations](ring-generations.md) and [the block store](block-store.md).

| Resource | Unit cost | At 500 million files |
|---|---|---|
| A ring member's memory | 100 bytes for each file, measured on five of the table's 256 shards at their full size; 75 to 150 as it grows | **47 GiB, and up to 69** |
| Growth of one shard, which stops commits | 0.07 to 0.5 s in that measurement | 256 such pauses for each 50% of growth |
| A member's disk | 76 bytes for each of 716 million rows | 54 GB. A sweep rewrites 35 GB in 37 minutes, twice a day |
| Its restart | 21-26 s for 108 million rows | 2.5 to 3 minutes |
| A transfer of the state | 43-64 s for those | 5 to 7 minutes; the bytes need 45 s of the link |
| A peer's block index | 110 bytes, and 0.25 µs at a start, for each of 7 million copies | 0.8 GB and 2 s |
| A peer's disk | 5 times its share of 1 PB | 2.5 TB |
| Garbage collection | 15-27 µs of a peer for each version, on at most 64 peers | 3 to 5 minutes, and 3.6 TB of roots |
| Repair at 5% churn, in the durability model for five days | The default `repair_rate`; eight times that | A bucket has no whole copy every hour; every 24 hours. None was lost |
| Connections | Two for each peer in use, and 4,096 are kept | At the limit |

**The first limit is a ring member's memory and restart.** It needs a machine of 96 GB. The others keep 256 MiB of log for it, which is 100 s at 30,000 commits a second, so at the peak every restart becomes a transfer of the state.

## Not run

- Round trips above 3 ms under faults, on real processes: this kernel has no `netem`.
- Two zones at their real rates, and any fault on more than 32 real peers.
- Loads during continuous churn. [The large tree](large-tree.md#1000-peer-processes) had small shots at 20 times the usual rate.
- A farm or saves on 3,000 peers, and any tree above 20 million files.
