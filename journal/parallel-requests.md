# Many callers on one mount

The results are from a quiet 32-core machine, with one ring member and four peers, in three alternating runs.

| | d4a30f0 | Now |
|---|---|---|
| Warm files a second on 1 thread | 3,331, 2,948, 3,363 | 3,128, 3,443, 3,294 |
| On 8 | 12,445, 11,026, 11,327 | 16,951, 17,793, 17,481 |
| On 32 | 18,954, 18,221, 19,150 | 38,817, 43,397, 41,688 |
| `pumalo bench fuse-limit` on 32 | 58,679, 54,832, 57,465 | 54,624, 60,571, 59,036 |
| A load beside eight streaming writers, over its time alone; two in each run | 4.0, 3.0; 3.4, 3.6; 5.2, 4.6 | 4.1, 3.0; 3.9, 2.2; 4.2, 2.8 |
| The same with the writers on another peer | 2.2, 1.5, 2.3 | 2.1, 1.8, 1.6 |

So the mount reaches 71% of that limit, from 33%, against an aim of 80%. **The aim of twice the quiet time beside writers is missed**: the median fell from 3.8 to 3.5, which is within the spread.
The writers' holders share the machine, and alone cost about 1.9.

All other runs are from another 32-core machine with Linux 7.3, which was idle only for the first table. Afterwards its load average was 50 to 160, so CPU times are
firmer than rates, and each series alternates the versions in one peer, by `peer reload`.

## Throughput

Each thread makes three failed lookups, a `stat`, an open, a read and a close on one of 2,000 warm files. That is eight requests, and seven on
`pumalo bench fuse-limit`, which needs no FLUSH. So the mount can reach at most seven eighths of that rate.

| d4a30f0, idle machine | 1 thread | 4 | 8 | 32 |
|---|---|---|---|---|
| `fuse-limit`: files a second; user µs for each | 8,300; 18 | 20,700; 19 | 37,800; 21 | 56,500; 21 |
| The mount | 5,200; 69 | 12,900; 85 | 18,900; 113 | 23,100; 194 |

A file took about 100 global locks. A mutex profile had no single culprit: the lease cache 20%, the inode table 25%, `openfile.Table` 25%, the running clock 5%
and the profile recorder 4%. That is why [sharding two tables](render-node.md#locks) had gained nothing. A `sync.Mutex` spins only while its processor's run queue
is empty. A reader that wakes a waiter has it in that queue, and never yields, because its system calls are raw. So it parks at its next contended lock, and wakes cost 20 µs here.

| 32 threads | Files a second | User µs for each |
|---|---|---|
| d4a30f0, first series | 11,600, 18,800, 14,700 | 139, 151, 150 |
| Seven mutexes spin for 20 µs, and nothing else | 22,900, 22,600, 13,000 | 150, 154, 141 |
| `fuse-limit`, just afterwards | 27,200 | 20 |
| d4a30f0, second series | 16,500, 12,300 | 163, 139 |
| Spinning, and the changes below | 26,300, 22,600 | 95, 101 |
| `fuse-limit`, just afterwards | 36,400 | 20 |

The other changes were built together. Each share is that of the code which it replaced, in a profile of the peer with one caller.

| Change | Share of the CPU time | Locks saved for each file |
|---|---|---|
| LOOKUP, GETATTR, OPEN, FLUSH and RELEASE bypass `fuse.ProtocolServer`, with its two allocations and its table of requests | 4% | 16 |
| A directory's path is cached, and one shared flag invalidates all paths | 0.5% | 6 |
| Pending replies, permission changes and pauses are read from atomics | 1% | 15 |
| A thread's last lookup is replaced in place. Each `Set` of the cache had started a goroutine, and so woken a thread | 1%, and part of the scheduler's 3% | 2 |
| The boot clock is a raw system call, outside the lease cache's mutex | Part of 2% | |
| A request finds its thread's credentials once, and a pooled snapshot keeps its slices | 2% | |

With the peer and four callers on the same two cores, where no mutex spins, the peer's CPU time for a file fell from 177, 174 and 181 µs to 142, 149 and 125. Of the rest, 59% is system
calls, mostly the two context switches of a request. `Journal.Save` was 0.6-1% of the peer's CPU time, so the keeper's journal is well within its 5%.

After the quiet machine's runs, the table of contended directories got a lock-free check and the predictor's queue a spinning mutex. Neither was timed. What stands in the way is `openfile.Table`'s one mutex,
which a file takes about 35 times, and probably the number of readers. Adding one after 4 changes of the caller instead of 16, and keeping it for 150 µs instead of 30, gained nothing on a quiet machine:

| Changes of the caller; µs that a surplus reader stays | Thousand files a second on 32 threads, three runs |
|---|---|
| 16; 30 (kept), first and last in each run | 41.7, 39.7, 39.6; 43.6, 42.7, 42.0 |
| 4; 30 | 41.1, 43.2, 38.9 |
| 16; 150 | 41.6, 41.3, 38.6 |
| 4; 150 | 41.1, 39.2, 38.8 |
| 2; 400 | 41.2, 40.1, 40.2 |
| `fuse-limit` | 58.8, 52.3, 56.9 |

**That is 74% of the limit.** The eighth request leaves 87.5%, so 80% allows the handlers 9% more time than the empty ones of `fuse-limit` with their round trips. They are 39% of the peer's CPU time, and no part of them exceeds 5%.

Reading `/proc/PID/statm` with four system calls instead of `os.ReadFile` took 8.4-9.7 µs against 14.5-17.6. Such reads were 2% of a peer's CPU time under saves and loads.

| Not built | Reason |
|---|---|
| `sync.RWMutex` for the tables | Each file also writes them five or more times, and that lock never spins |
| No FLUSH for a reader | It [ends record locks](bugs/late-release-ends-a-newer-lock.md), and the kernel decides at the open |
| A short timeout for a file's entry, which saves the open's lookup | Saves, hard links and renames all rely on a lookup in each call |
| Inline maintenance of the pointer hints | 0.13% of a profile |

## A load beside streaming writers

Eight `dd` processes write 1 GB/s while `find` and `cat` read the 2,000 files. On the idle machine d4a30f0 took 1.01-1.05 s against 0.23-0.31, and 0.41 with the writers on another peer.

The reader that received a WRITE ran its handler, and started a successor. So 1,000 times a second the other caller waited for the copy, of 200 µs, and then for a thread to wake. It also
lost the reader on its core, which alone doubles a round trip.

| Option | Mean of a failed lookup in µs (23 when quiet) | Verdict |
|---|---|---|
| A successor for each WRITE | 68, 79 | Replaced |
| Three more readers spin while both kinds of requests arrive (the commit "Try readers that spin beside streaming writers") | 70, 78 | It takes three cores, and the caller is no longer followed |
| The reader hands the WRITE to a new goroutine, and goes on | 47, 49 | Chosen |
| Receiving with `splice`, which copies nothing | | Not built. A request in a pipe would be lost at a kill |

**A wrong guess: that this could only help.** On saturated cores the load then took 1.7-5.9 s, against 1.3-2.5. The reader now stayed pinned, and the likely cause is its replies in `SCHED_IDLE`, behind the peer's own
hashing. Eight alternating loads of 800 files in one process took, in ms:

| Variant | Fastest two | Median | Slowest |
|---|---|---|---|
| A successor | 277, 285 | 366 | 670 |
| Offloading | 127, 137 | 322 | 4,187 |
| Offloading, never in `SCHED_IDLE` | 90, 236 | 375 | 864 |
| Offloading, without following | 182, 200 | 377 | 1,401 |
| That, with a second reader | 188, 342 | 561 | 915 |

So a reader avoids that policy while WRITEs are offloaded and no core is idle. The load then took 1.25, 1.03, 1.25 and 1.86 s, against 1.56, 3.48, 2.54 and 1.77 for d4a30f0, and 0.22-0.33 alone.
One writer made 359-443 MB/s against 358-463 without offloading, and eight 520-537 against 510-588.

On saturated cores, 65-90% of the remaining time is in calls of over 2 ms, in which a thread probably waits for a core: the peer is one scheduling group, whose share its uploads divide. Garbage collection stops the
peer for 6% of the time, because it allocates 1.5 GB/s. The copies take 19%.

### With the holders on other cores

On a quiet machine the render node had 16 cores, and the ring and the holders the other 16. Seconds for the load, in three runs:

| | Alone | Beside eight writers, twice in each run | Collections; the peer's peak MiB |
|---|---|---|---|
| Writers on `tmpfs`, as a control | 0.34-0.39 | 0.46, 0.42; 0.40, 0.43; 0.41, 0.38 | |
| Writers on the mount | 0.34-0.39 | 1.39, 1.31; 1.47, 1.52; 1.64, 1.81 | |
| With more readers: one after 4 changes of the caller, which stays for 150 µs | 0.30-0.41 | 1.52, 1.47; 1.43, 1.61; 1.46, 1.59 | |
| Unchanged, in a second series | 0.36-0.40 | 2.00, 1.37; 1.73, 2.18; 1.69, 1.36 | 44; 565 |
| The heap may use its whole budget while it allocates over 256 MiB/s | 0.35-0.41 | 1.74, 2.10; 2.15, 2.61; 1.51, 1.32 | 16; 1,150 |
| `GOGC=3000` | 0.35-0.45 | 2.05, 2.34; 2.61, 2.05; 1.50, 1.80 | 2; over 3,000 |

**That is 4 to 5 times, and the aim was 2.** The cause is in the peer, since the control costs 1.15 times. **A wrong guess: the collector.** On a busy machine, hardly collecting had cut the time in calls
of over 3 ms to a third. So pooling the written blocks, which are 73% of what the peer allocates, would not help this.

Alone, 69% of the files take under 100 µs for an open, a read and a close. Beside the writers 20% do, half take 0.2-1 ms, and those over 3 ms have only 22% of the time. That fits a wait behind WRITEs: the kernel has one queue for each mount,
and a reader copies each megabyte while it receives it. We did not trace those waits. A task of `pumalo run` reads through a connection of its own, and a warm one makes no request.

Beside 300 reads that wait for stopped holders, an open, read and close took 89 and 105 µs, against 111 and 85 before and after.

## A directory on the path that changes

A warm load of 1,000 files while another mount changes a directory 100 times a second. Medians in ms, over 5 s each:

| The changes are in | Nowhere | An ancestor | The files' directory |
|---|---|---|---|
| d4a30f0, on the nearly idle machine | 264 | 422 | 518 |
| Now, on the busy one | 270, 288 | 629 | 482 |

Nothing here changed that path. The kernel asks for a busy directory's attributes in each of a file's five walks, so a file takes 13 requests instead of 8, and **1.6 times is the floor of this design**.
Reading the caller's system call is another 15% of the peer's time. Cached attributes would make a `stat` of that directory stale. Revoking them for each change costs a message to every reader, which
[partial leases](partial-leases.md) exist to avoid.
