# What one small save costs the cluster

## Problem

On 245 machines with two cores, 60 saves of 4 KiB a second on each took a cold load from 7.0/14.1 s (p50/p99) to 15.9/35.3, and the cores from 38% to 63% busy
([measurements](time-at-full-size.md)). The network's tunnel and the kernel charge for each packet, so the count of messages decides.

With the saves alone, the cores were 32% busy at 60 saves a second on each machine and 49% at 122. So one more save costs 5.7 ms: 2.4 in the peers, 2.4 in the kernel and the tunnel, and 1.0 in the program.

| For one overwrite of 4 KiB, in the whole cluster | Limit | In the peak on 495 machines (088713a) | Now, in the peak on 64 |
|---|---|---|---|
| FUSE requests: `LOOKUP`, `OPEN`, two `GETXATTR`, `WRITE`, `FLUSH`, `RELEASE` | 7, for this kernel | 7 | 7 |
| Stores over the network | 2 for each group of saves | 3.1 | 1.3 |
| Syncs on holders | 3 for each group | 2.5 on 245 machines | 1.3 |
| Requests at the leader, with the loads' reads | None, if they are batched | 0.69 | About 0.07 batches, by calculation |
| Requests at the followers | 1 for each group | 0.83 | 0.57 |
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
- **Which holders.** A set that includes the writer, so two stores cross the network, to partners that it probes anyway. It moves on after about 250 saves or 10 s, and within 50 ms
  of a store that is late, so no substitute is needed for the later saves. Above about 180 saves a second, or with under a quarter of its store free, it draws from all sets. By calculation, one encoder archives no more than that.
- **When.** A loaded leader already made each peer collect its commits for 20-35 ms. The saves now wait for that interval before their stores instead of after them, and then go to the ring together. So the batching adds no latency.
  With an idle leader nothing waits.

The measurements multiply the rates that the leader's pacer and the relays see, so that a small cluster groups its saves as 495 machines would. The leader is not really loaded in them, so they show the relays' cost and not their gain.
"Off" has neither steering nor relays. Each figure is one run, at 60 saves a second on each peer.

| 40 peers on one busy machine | Off | On |
|---|---|---|
| Stores; syncs, for each save | 2.9; 2.8 | 1.4; 1.4 |
| The peers' CPU time for a save, ms | 4.6 | 3.7 |
| Save, p50/p99 ms | 37/105 | 30/71 |

| 64 machines with two cores | Saves alone: off | On | Peak: off | On |
|---|---|---|---|---|
| Stores; syncs, for each save | 3.0; 3.0 | 1.4; 1.5 | 3.0; 2.8 | 1.3; 1.3 |
| Messages to the ring, for each save | 0.61 | 0.53 | 0.59 | 0.57 |
| Of the cores, %: the peer; the kernel and the tunnel | 15.9; 7.7 | 14.6; 4.6 | 19.6; 12.2 | 21.1; 11.5 |
| A commit call, or a relayed call, ms | 22.5 | 19.2 | 16.1 | 29.0 |
| Save, p50/p99 ms | 53/238 | 49/306 | 58/288 | **71/8,038** |
| Cold load, p50/p99 s | | | 5.0/12.6 | **6.7/31.3** |

**That peak was worse with the changes on.** The two runs are not comparable: "on" came first, beside the archive's backlog from writing the shots (2,238 additions for each peer against 890), and one of its
machines lost 66% of its CPU time to its host, against 29% for the slowest in the other. That machine is both p99s. The others avoided it as a holder: it made 402 syncs, and the median peer 3,391. So the counts are shown, and a gain for loads is not.
A relayed call takes about 10 ms more than a call to an idle leader, where the calculation had 5.

**A fault in those runs.** They made about three stores for each group, not two. The writer compared its free space with the store's capacity, and on these disks the disk's own space was the limit. So it never took a set of its own.
Compared with the usable space instead, the 40 peers made 1.04 stores and 1.47 syncs for each save, at 35/73 ms and 3.8 ms of CPU time (one run, at twice the load average).

A later peak on 64 machines had the other changes of that day, and no multiplied rates, so few groups: cold loads took 4.5/10.0 s, and saves 25/159 ms. A peer substituted 4.5 times and declined 1.7.

**Costs.** A shot that one peer overwrites in place, quickly, has its small files' roots on about ten peers instead of all, and its first readers meet there until the swarm has spread them. That was not measured.
A steered save that is in flight when its partner stalls still waits for the hedge. The writer's own machine is one of the three copies, as it was by chance before.

## A late holder

Steering spares the later saves, but those in flight waited for the hedge, which under load comes after 300 ms to 1 s. A shorter delay would bring back the substitutions.

A steered root needs no substitute. Once two copies are synced and the third is 30 ms late, or twice as late as they were, the writer leaves that set, and drafts the save again as after a conflict. The new nonce selects other holders.
That costs three stores and one block of garbage, within a budget of a twentieth of the steered saves. A save whose transaction has already gone to an idle leader is not redrafted.

On the fake clock, one writer saves 60 times a second on 20 peers, each of which delays its messages by 200 ms for a sixteenth of the time. Of 1,600 saves, these took 200 ms or more:

| | Slow saves in each run | p99, ms |
|---|---|---|
| Before | 50, 65, 50, 35, 22, 41, 34, 51 | 203-204 |
| Redrafts, once the steering finds the holder slow by its own limit | 2, 26, 109, 12, 13, 5 | 65-204 |
| Redrafts that also make it leave the holder | 0, 6, 0, 0, 0, 27, 7, 0 | 35-203 |

The steering's limit is twice the median of the peers that it has used, and it has left many of those because they were slow. So that limit can rise above the delay.

With one late holder at a time, 3 runs of 40 still had 9-21 slow saves. Every set had been slow once, so saves were no longer steered at all. The writer now forgets the old latencies then, and 60 runs of `TestFrequentOverwritesDoNotWaitForALateHolder` had none.

Real processes: 8 writers at 60 saves a second, and 6 other peers that are each paused for 250 ms about every 2 s. Three alternating runs of 20 s.

| | Before | After |
|---|---|---|
| p99; the slowest save, ms | 14, 13, 18; 116, 257, 254 | 15, 13, 14; 162, 93, 46 |
| Substitute writes; redrafts | 55, 45, 52 | 18, 9, 40; 46, 33, 15 |

Those peers ran no loads, so their hedges came after 30 ms anyway. **The gain in the peak is not measured.** A writer that is starved itself gains nothing, and neither does a save with two late holders.

The CPU time of a save is unchanged. Its profile on 12 local peers is still flat: of 1.6 ms, `close` takes 17%, lookups and opens 10%, the holders' stores 14%, the transport's writes 9%, and Go's scheduler 10%.
Only larger groups would cut a large part, and they cost the median what they gain.

## Go's monitor thread

The peer's profile is flat, and accounted for only 2.4 of its 3.7 ms. `/proc/PID/task/*/schedstat` showed most of the rest in `sysmon`, which no profile samples. It sleeps while all processors are idle. The next system call
wakes it, and it then polls every 20 µs until they are idle again. That made about 40 wake-ups for each save.

Twelve peers with eight processors each, at a load average of 100-300 on 32 cores; intervals of 3 s, in alternating clusters:

| For each save | CPU time, ms | Of that, `sysmon` | Times that a thread was scheduled |
|---|---|---|---|
| Before | 3.41, 3.33, 4.23, 3.87 | 0.79-0.92 | 78-81 |
| A timer slack of 2 ms for that thread | 2.63, 2.71, 3.26, 3.16 | 0.23-0.30 | 48-50 |
| The FUSE reader keeps its processor for 100 ms after a request, instead of 5 | 2.88, 2.88, 3.60, 3.15 | 0.33-0.53 | 53-62 |

The slack gains more, and was not kept. It needs a privilege and a guess of the thread's ID, and the threads that `sysmon` starts inherit it, so that their 3 µs sleeps in the scheduler could take 2 ms.
A reader that waits with its processor keeps `sysmon` at its slowest rate.

`close` also reads `statm` instead of `status` to learn whether its caller is exiting. That read was 4% of the profile; the gain was not measured.

## An independent test of steering

An independent tester (a model) used nine local peers, at a load average of about 200, and [read the stores' files](send-once.md#an-independent-test).

| Check | Result |
|---|---|
| 3,774 overwrites, 2,770 of them steered, beside 18 kills and 33 pauses of holders | None failed. All 189 that were checked at their `close` had three copies |
| Their p50/p99/slowest, s | 0.014/0.07/0.93. With zones, always-on peers and full peers 0.019/0.30/1.8 |
| 40 stale saves from another mount, between steered ones | All got `ESTALE` |
| The log of 361 overwrites, and every seventh by its version ID | Complete and right |
| Copies on each peer, of 1,245 overwrites in 35 s | 290-660. Of 361 in 12 s, three peers had 353-355 and the others 3-5 |

Those runs preceded the fix of the writer's own sets. With it, 1,421 overwrites beside 2 kills and 10 pauses took 0.015/0.048/0.12 s, and the writer was one of exactly three holders of all 70 that were checked.
Of 836 in 25 s the writer had 825, four partners 292-540, and the other four peers 4-5. All 20 stale saves were refused.

**Open.** Rebalancing counts buckets and takes them to be of one size, which a steered writer makes false. A writer looks at its own free space and not at its partners'. From the code, a partner with a small disk can thus
fill up before the others, and only its refusals move the writer on. That was not measured. The three holders of a set also have up to 10 s of one writer's saves, so their loss before the archiving takes many files at once instead of a few.
