# A peer's work in the peak

## Problem

On 245 machines with two cores, d4a30f0's cold loads took 7.2/21.5 s in the peak (p50/p99), against a limit of 3.4. The slowest machines lost 56-62% of their CPU time to their hosts and had
4-5% idle. They sent only a third of what others did, so readers and writers already avoid them, and **their own work is what must shrink**.

## The account

That run: 45 s of saves at 60 a second, and two tasks on each peer. Calls are the mean of all peers, and the profile is that of four, without the tunnel and Go's monitor thread.

| Cause | Calls that a peer makes | % of its profile |
|---|---|---|
| Its own 2,700 saves | 5,350 stores, 2,860 relayed ring requests | `close` 10, of which the nonce 3; the senders 6 |
| The stores of others | Receipts; 4,000-9,900 syncs | 5 |
| Tiles | 2,300-3,500 fetches, of 7-11 ms | `READ` 6 |
| Roots, headers and caches | 2,100-4,800 fetches, 2,000-3,000 swarm messages | Receiving responses 8 |
| Serving reads | As many | 3 |
| Lookups and opens, the saves' included | Few | 10 |
| The FUSE device | | 8 |
| The archive | 980 probes, 610 additions, 240 surveys, 590 relays | Under 2 in any one function |
| Locations; profiles | 340; 290 | The same |
| Go's scheduler; its collector | | 10; 3 |

The rows overlap in part. No function stands out, so the counts decide, and the saves make over half of the calls. Two counts were wrong by design:

- **Each save made two stores and a ring request.** [Groups](cost-of-a-save.md) form only while the leader paces its clients, which relays have made rare.
- **A task waited for 1,500 tiles, and [a profile leaves 1,000](tiles.md).** Four peers of eight had prefetched 6,800-19,400 names and used under 600 of them.

## Each change

None has been timed by itself on real machines. The next run there, of ebd8e3f3, had all but the first report's evidence, with other changes to the ring and the read path, on quieter hosts. Cold loads took 5.7/14.9 s.
Twelve peers used over 92% of their prefetched names, and waited for 1,130-1,700 tiles in each task. A save still made two stores, since its median was only 24 ms. The slowest 1% lost 30-60% of their CPU time, and
spent most of their loads on tiles.

### Profiles of a process that also saves

The metrics of each 5 s showed tasks that loaded no profile, and 1,950 names that were loaded again and again between tasks. The benchmark is one process, like an application that stays open. From the code, its occasional
read-backs used up the twelve queries of a trace, which never ended. And a window of 48 files with some of those chose a directory above the shots, whose session then kept the shot from getting one.

A trace now has bursts, 250 ms apart. Each has its own queries and its own window, without written files. A burst that starts a session ends the earlier ones, and only a session's first burst is shared while it runs.
Two tests on the fake clock fail without this. Ten local peers did not show the fault: they waited for 4,894 tiles before and 4,975 afterwards.

### The first report's evidence

A task that began before any other of its shot had ended kept the start allowance, however long it ran. It now asks twice a second whether one has ended, once it has used 128 of that one's names. It then gets the allowance of a task behind a profile.
That report comes about 7 s after a shot's first task begins, so it helps the slow machines most.

| On the fake tree, three runs | Without | With a report after a fifth of the textures | Behind a profile |
|---|---|---|---|
| Dependent reads that wait, of 2,250 | 1,179-1,225 | 859-903 | 856-864 |
| Wasted over read | 0.08 | 0.21 | 0.21 |

### Groups by queueing delay

A peer keeps the mean and the least latency of its steered saves. While saves overlap, it collects them for three quarters of the difference, from 10 to 80 ms. So a starved peer batches most, and a long path without a queue not at all.

| Fake clock, a save each 16 ms; stores for each | |
|---|---|
| The one-way delay rises from 1 to 15 ms | 0.74 |
| It has always been 15 ms; a lone writer | 2.0; 2.0 |

By calculation a save waits three eighths of its queueing delay more, less what the shorter queues give back.

The first version began at 4 ms and had no limit on the rate. Closed loops on a busy machine then lost: 8 threads made 1,436, 1,879 and 1,614 saves a second against 1,491, 2,742 and 2,194. Saves under 4 ms apart are now
exempt. 8 threads then made 2,307, 2,198 and 2,090 against 2,197, 1,682 and 2,159, and 128 threads 12,828, 8,223 and 10,521 against 8,960, 6,102 and 9,407, which is within the noise. A few writers in a closed loop on a cluster that
queues still lose, by calculation up to a third of their rate.

### Spinning

With an idle core, a third of a saving peer's CPU time was the FUSE reader's spin: 400 µs while `FLUSH` was blocked, and again after `RELEASE`. One credit covered all waits, and a save has more short ones than long ones.
There is now a credit for each preceding opcode, which learns from every wait and needs no probes. Before a long wait the reader stops the watchdog, whose timer had woken a thread 1.3 times for each save.

| Twelve local peers; both builds at once, twice; for each save | Before | After |
|---|---|---|
| CPU time, ms | 2.50, 2.47 | 2.39, 2.31 |
| System calls | 192, 225 | 150, 156 |
| Context switches | 39, 39 | 36, 36 |

That machine seldom had an idle core, and neither has a starved one. The gain with idle cores was not timed.

### The archive

| Change | Without | With |
|---|---|---|
| An encoder pauses while its own peer loads, and catches up afterwards. Fake clock, loads for 5 s of each 15, a peer that always serves | A third of its bytes fall into loads | Under 2%, at the same mean rate |
| It sends over a connection for blocks if one is open. 80 simulated peers; relayed bytes for each that reaches a holder | 0.37 | 0.21 |

It may fall 30 s behind, which covers a crowd's load, and then sends at the [throttled rate](background-traffic.md) as before. So a short benchmark sees less of the archive than a load that never ends.
Urgent rounds never pause, and the [model](durability.md) depends on their reaction time, not on this delay. They may find up to 93 MiB more to send, beside the 350 MB that the peak's saves can queue between two rounds.
A loading peer still receives the fragments of others, because a batch needs all 60 holders.
A drain waits for ordinary rounds, and so for their pause: while six of eight local peers loaded without a break, one took 54 s, and 28 s with d4a30f0 (one run each).

### Reloads

The cached locations now pass to the next process in a file. In the 5 s after a reload among 24 local peers, a peer located 575 buckets, where its first start had taken 5,201. The overlay's table and the connections are still rebuilt.

## Not built

| Option | Why not |
|---|---|
| A starved peer tells others to avoid it | Their latency estimates do that already: it sends 6-9% of its link, and the others 20% |
| More whole textures | Tasks fetch up to 1.4 times their reads already |
| Partners share probes | 11 of about 350 calls a second |

## What stands in the way

A starved machine has under one core. A task's 180 MiB cost it about 5 CPU seconds in the peer and the tunnel, by the crowd's figures, and its 9,000 FUSE requests and 1,000 tiles each need a wake-up on a core that may be
stolen. Meanwhile 60 saves a second take 2.3 ms each in the peer even on loopback, with 36 context switches for 20 goroutine runs.
