# 20 million files, and 1,000 peers under churn

All figures are from one 32-core VM shared with other jobs, at a load average of 100 to 400, so latencies are mostly
waits for a core. Ratios, memory and CPU seconds are the usable results.

## Building the tree

A local source of 20 million files does not fit on the disk, and creating them through a mount takes hours.
`pumalo bench metadata --files 20000000 --size 16 --keep` writes 10,000 files at a time to a temporary directory and
imports them. That needed no new client API, and cost the benchmark 50 µs of CPU for each file. Four peers of eight
imported the tree in 641 s. It took 1.3 GiB on each of five ring members and 20 GiB on the peers. Afterwards two peers of
each cluster were moved to tmpfs to save disk space.

## stat, open and save

Median ms with 16 threads on 4 mounts, in three alternating runs of 5 s, after a restart:

| Files used | Files in the cluster | stat | open and read | save |
|---|---|---|---|---|
| 200,000 | 400,000 | 1.09, 0.79, 0.68 | 1.38, 1.40, 1.20 | 11.7, 13.6, 16.0 |
| 200,000 | 20 million | 0.81, 0.93, 0.51 | 1.01, 1.57, 0.87 | 11.3, 15.8, 16.1 |
| 20 million | 20 million | 6.04, 4.24, 4.54 | 5.68, 5.01, 4.43 | 15.6, 17.3, 16.2 |

The size of the tree costs nothing measurable, but the size of the working set does: stat and open miss the target of
1.5 times (5.7 and 3.6 times at the median, 1.9 at p99). With 2,000 leaf directories, a peer soon has them all. With 200,000,
most calls need the directory's pointer, its root, the file's pointer and its root, in sequence. A CPU profile showed
no other cost. Not tried: letting a directory entry carry a version hint, so that a pointer and its root are fetched at once.
That changes the stored format, and would save at most two of the four round trips.

## Other operations on the tree

| Operation | Result |
|---|---|
| Restart of all nodes until writable, page cache warm | 36 s after `cluster down`; 26 s after SIGKILL |
| Ring member's resident memory | 2.6 GiB after the import, 3.1 after a restart, at most 4.0 during collections |
| Peer without a mount, 6 to 8 million copies | 0.7-0.9 GiB |
| `log` of one file | 0.18, 0.12, 0.14 s |
| `log` of a file with 10,507 versions | 0.72, 0.92, 0.86 s |
| `log` of the oldest file in a directory with 5,300 creates | 0.43, 0.50, 0.38 s. It reads each version of the directory, so a million would take over a minute |
| Cold read under `.pumalo/at/TIME` | 17, 85, 41 ms |
| `pumalo gc`, 20.2 million versions | 39, 58, 69, 46 s |
| Repair of a lost peer with 6.2 million copies | 186 s, of which 60 s are the grace period (one run) |

## An importing peer took 3 GiB with a 768 MiB cache

The guess was the two caches of 500,000 pointers. The hints took 62 MiB. The block cache was the cause: it held 1.2 million
roots of 200 bytes, with as much again in map nodes, and the heap tuner lets a heap of pointers double.

Importing 1.6 million files through one of three peers, with the variants running at the same time:

| Variant | Peak resident MiB | CPU seconds |
|---|---|---|
| Before | 2,126, 2,246, 2,121 | 110, 110, 107 |
| A cached block counts as at least 2 KiB (chosen) | 1,198, 1,194, 1,184 | 98, 101, 98 |
| Heap target limited to the cache plus 384 MiB | 1,596 | 170 |
| Both | 1,173 | 98 |

The soft limit costs much when it binds and gains little otherwise. It is in the commit "Bound a peer's memory under
many small files", and was removed by the next.

Reading the code showed a second case: the disk cache indexes each block in memory, and 10 GiB of such roots are 50 million
entries. It now holds at most one block for each 8 KiB. That case was not run.

## Repair at the studio's size

Tests repair megabytes, but a studio peer holds 200 GB, which takes up to 64 minutes at 50 MiB/s. By the model in
docs/performance.md, all three holders of some bucket are then away once in 3 to 50 hours. A higher rate for all repairs
would compete with artists at every departure. Instead a peer copies eight times as fast while one of its buckets has
a single complete member. On a fake clock, repair after two of three holders failed took 32 s instead of 297 s. The
effect on foreground reads was not measured.

## 1,000 peer processes

`go test ./test/churn -v -run ShotLoad -peers 1000 -failure-interval 3.6s -load-duration 75s` replaces 23 peers, at 20
times the studio's rate, under 461 shot loads and 1,481 saves. No run had a wrong answer or a failed call.

But in the first two runs the final `fsck` reported thousands of blocks as under-replicated, and some as missing. Lost
location pointers and overloaded handshakes were the guesses. A log of each failure showed 34 dial timeouts, and 923
times `bind: address already in use`. A peer kept 1,024 connections but uses two for each other peer, so a scan of all peers
kept evicting and redialing, and the closed sockets held the ephemeral ports. The pool now keeps 4,096. `FindHolders` also asks
64 peers at a time, and checks a deficit twice. The three changes were not run separately.

Lookups took 2.4 hops to a root on average, and at most 4 (330,000 routes; those that start at the root are not counted).
The metric had stayed empty because only `FindRoot` recorded it.

The peers above 60 MiB are those that were used: they keep their caches. In three clusters no peer without a mount exceeded
56 MiB, also under load. Mounted peers took 51-57 MiB before their first use, and 87 MiB for the one that `cluster up` calls.

## An early run on one large directory

With 500,000 files in one directory, `ls -f | head -1` took 12 ms and the whole listing 0.5 s. `rm -r` took 34 minutes,
because it commits each file; `pumalo rm -r` batches them. Meanwhile the peer's resident memory leveled off at 2.3 GiB,
with the default 768 MiB `memory_cache`. That was one run on 32 overloaded cores, with the stores on tmpfs.
