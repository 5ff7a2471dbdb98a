# What one small save costs the cluster

## Problem

On 245 machines with two cores, 60 saves of 4 KiB a second on each took a cold load from 7.0/14.1 s (p50/p99) to 15.9/35.3, and the cores from 38% to 63% busy
([measurements](time-at-full-size.md)). The network's tunnel and the kernel charge for each packet, so the count of messages decides.

With the saves alone, the cores were 32% busy at 60 saves a second on each machine and 49% at 122. So one more save costs 5.7 ms: 2.4 in the peers, 2.4 in the kernel and the tunnel, and 1.0 in the program.

| For one overwrite of 4 KiB, in the whole cluster | Limit | In the peak on 495 machines (088713a) | Now |
|---|---|---|---|
| FUSE requests: `LOOKUP`, `OPEN`, two `GETXATTR`, `WRITE`, `FLUSH`, `RELEASE` | 7, for this kernel | 7 | 7 |
| Stores over the network | 2 for each group of saves | 3.1 | ROW_STORES |
| Syncs on holders | 3 for each group | 2.5 on 245 machines | ROW_SYNCS |
| Requests at the leader, with the loads' reads | None, if they are batched | 0.69 | About 0.07 batches, by calculation |
| Requests at the followers | 1 for each group | 0.83 | ROW_RELAY with the saves alone |
| The archive's surveys, additions and relays | Independent of the number of saves | 4.2 | None from former members; not measured at full size |
| The archive's probes | Likewise | 0.69 | Unchanged: 27 a second on each peer |

## Substitutes that no hedge explains

In that peak a peer took 53 writes as a substitute, and hedged under 20 copies. It also located 618 buckets, 12 for each substitution, and with the saves alone 56 for 3.9, or 14 for each.
A hedge starts no lookup, and a group of buckets that move together has about 16. So most substitutes were former members: a writer's cache of locations never expires, and after each move
of a group **every** writer sent one block to the peer that had left. That peer published the bucket, archived the block at once, and handed it over, which is about 200 calls with their relays.

A request now says that it is meant for a member. A former member declines it, and the writer looks the bucket up, which takes about six calls and one more round trip. If the lookup fails within 100 ms
the former member substitutes as before. Durability gains, because fewer blocks ever depend on a substitute.

On 495 machines the counts agree: 46 substitutions, 10 hedges and 367 located buckets on each peer, in groups of about 8.

The hedges that remain are mostly those from which a writer [learns its delay](overload-feedback.md), so their number hardly depends on the number of saves. A peer that has been busy with loads in the last 15 s
now starts from 300 ms instead of 30. Its first save that meets a paused holder waits that long. The gain was not measured by itself.

| Considered for the rounds themselves | Why not |
|---|---|
| A substitute first asks the members, and skips its round if two have the block | Nobody watches the substitute until the handover, some 5 s later. By a rough calculation that multiplies the risk of a loss at the peak's rate of substitutions |
| Partners take each other's probes as answers | It saves 13 calls a second, an estimated 0.3% of two cores, and needs a deadline for each partner to keep the model's reaction time |

## Three random holders

A root's hash selects its bucket, so each save went to three of 495 peers. No two saves shared a request or a sync, a peer dialed 218 connections for them in one run, and every save had a chance of a fifth
to meet one of the 7% of machines that lose half of their CPU time.

| Option | Verdict |
|---|---|
| A writer's small blocks stay on three steady peers, whatever their buckets | Every one is then a substitute. Readers, repair, collection and the archive would need a second way to locate blocks |
| Several roots in one block | A version ID would no longer name a block |
| Vary the nanoseconds of the change time until the hash falls into a chosen bucket | No new format, but the time is in the first of five chunks: about 17 compressions for each of 512 attempts, by calculation over 1 ms. And a program may have seen that time already |
| A nonce at the end of the root | Chosen. An attempt is two compressions, and 512 take 125 µs (`BenchmarkFindNonce`, on a busy machine). Everything that handles blocks is unchanged |

[An earlier entry](save-path.md#considered-not-built) rejected the nonce for needing as many hashes as there are peers. That overlooked that BLAKE3 is a tree.

- **Which saves.** Only a change that replaces the content of one file, on a peer that has made 16 such within 2 s. New files stay spread, because a crowd reads a thousand layers of one writer at once.
- **Which holders.** A set that includes the writer, so two stores cross the network, to partners whose disks and links it has just measured. It moves on after about 250 saves or 10 s, and within 50 ms
  of a store that is late, so no substitute is needed for the later saves. Above about 180 saves a second, or with under a quarter of its store free, it draws from all sets. Its own encoders archive no more than that.
- **When.** A loaded leader already made each peer collect its commits for 20-35 ms. The saves now wait for that interval before their stores instead of after them, and then go to the ring together. So the batching adds no latency.
  With an idle leader nothing waits.

RESULTS

**Costs.** A shot that one peer overwrites in place, quickly, has its small files' roots on about ten peers instead of all, and its first readers meet there until the swarm has spread them. That was not measured.
A steered save that is in flight when its partner stalls still waits for the hedge. The writer's own machine is one of the three copies, as it was by chance before.
