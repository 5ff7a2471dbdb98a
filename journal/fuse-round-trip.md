# The FUSE round trip

## Problem and roofline

In the current tree each file of a shot costs six round trips that the caller waits for (three failed lookups, a lookup each for `stat`
and `open`, and OPEN) and a RELEASE that it does not. A warm load of 300 files is therefore 1,800 sequential round trips and almost
nothing else: the same load takes 10 ms on a pinned mount, where the kernel asks nothing. The count cannot fall, because the kernel
cannot hold a lease (kernel-caching.md).

A server of 20 lines of C gives the cost of one failed lookup. Medians of 21 x 1,000 calls, in us, on two 32-core virtual machines:

| Server | Idle machine, Linux 6.18, 3 runs | Shared machine, Linux 7.3, 2 runs |
|---|---|---|
| Blocking read | 22, 14, 20 (batches from 11 to 137) | 83, 84 |
| Spinning on a non-blocking read | 31, 25, 52 | 30, 30 |
| Caller and server pinned to one core | 15, 12, 12 | 14, 14 |
| Server pinned to the caller's last core | | 80, 122 |
| The same, with the server in `SCHED_IDLE` | 14, 12, 15 | 20, 19 |
| The same, in `SCHED_IDLE` only while it replies | 22, 17, 17 | 28, 26 |
| `SCHED_IDLE`, not pinned | 29, 17, 31 | 27, 29 |

So a round trip takes 12 us on one core, about 30 us if one idle core must wake, and over 80 us if two must. The roofline of a warm load is
10 + 1,800 x those: **32, 64 and 155 ms**. Which one applies is the kernel scheduler's choice. A cold load adds about 150 READs, and at
least one ring read and one fetch per level of the tree and per sparse block, at about 1 ms each.

## Options

- **go-fuse's server** keeps up to 17 threads in `read`, and the kernel wakes them in rotation, so each request wakes a core that has long
  been idle. It has no setting for that number other than `GOMAXPROCS`.
- **One reader**, with go-fuse's `ProtocolServer` behind our own loop. Chosen. A handler that is about to block starts another reader, a
  watchdog covers one that blocks without notice, and a backlog adds readers.
- **Following the caller's core** fails, because the reply then wakes the caller on another, idle core. `SCHED_IDLE` cures that, since such
  a core counts as idle. It was rejected: on a render node with every core busy, that thread would starve while it holds the daemon's locks.
- **Cloned descriptors** share one queue of pending requests, so they do not change who is woken. Not measured.
- **FUSE over io_uring** has a queue per core, and should reach the one-core figure. It is off in the test kernel (`fuse.enable_uring`), so
  it was neither built nor measured.

## The channel on the in-memory file system

Warm shot loads on `pumalo bench fuse-limit`, idle 32-core virtual machine, median p50/p99 of three runs in ms, and the range of p50.
Commit 1718df0 has the go-fuse server.

| | 8 mounts, 20 loads/s | 1 mount, 60 loads/s | 2 cores, 8 loads/s | 4 cores, each with a busy loop |
|---|---|---|---|---|
| go-fuse's server | 153/204 (133-239) | 458/561 (394-674) | 71/129 (66-77) | 218/324 (201-228) |
| The same, `GOMAXPROCS=2` | 164/355 (101-251) | 332/492 (196-342) | 73/133 (69-80) | 192/314 (172-273) |
| One reader, no spinning | 46/115 (44-68) | 252/292 (224-282) | 43/119 (37-49) | 171/300 (151-187) |
| Spinning for 50 us | 54/140 (43-91) | 219/264 (205-231) | 43/116 (36-54) | 160/182 (126-166) |
| Spinning for 100 us | 47/126 (47-52) | 227/251 (196-231) | 45/118 (41-47) | 146/213 (138-150) |
| 100 us, no added readers | 49/132 (47-57) | 435/642 (402-443) | 44/118 (38-55) | 135/224 (117-157) |
| 100 us, `sched_yield` in the loop | 46/106 (43-62) | 202/228 (193-240) | 37/80 (33-38) | 655/2151 (546-759) |
| 100 us, added readers spin for 30 us | 46 and 54 (one run failed) | 139/182 (130-142) | 50/124 (37-51) | 157/188 (131-179) |

- The expected gain was from spinning. Nearly all of it came from having one reader, which the scheduler often places on the caller's core.
- `sched_yield` is best on an idle machine and a disaster on a busy one, where each yield gives away a whole time slice.
- The failed run was a real bug. The last reader could end between a new reader's being counted as available and its being started, which
  closed the device. A mutex now covers both counts, and a test provokes the race.
- At 20 loads/s the server used 4 s of CPU instead of 7 to 11 s, and on the one busy mount 7 s instead of 37 s. An idle mount has no timer.

## The channel in Pumalo

Same type of machine, three runs in turn, warm p50/p99 in ms.

**Beside 4 peers** the machine is nearly idle, and most requests are already queued when the reader looks, as when both share a core.

| No spinning | 100 us | 100 us, never giving up | 400 us | 400 us with `sched_yield` | `SCHED_IDLE` while replying, moving to the caller's core |
|---|---|---|---|---|---|
| 67/84, 62/94, 74/94 | 73/96, 67/90, 70/109 | 88/134, 79/132, 80/141 | 80/99, 83/122, 73/151 | 73/117, 79/125, 74/120 | 82/124, 97/147, 73/129 |

**Beside 64 peers** a warm load takes three times as long. Handlers explain 25 ms of that, and the rest is wake-ups. The table omits a first
run in which the host starved the machine (p50 from 2302 down to 495, in order of time); the other two were disturbed as well.

| | No spinning | 100 us | 300 us | 1,000 us | `SCHED_IDLE` while replying |
|---|---|---|---|---|---|
| Warm | 650/892, 591/814 | 351/501, 410/654 | 353/529, 492/674 | 311/525, 338/613 | 370/586, 374/570 |
| Sleeps in `poll` | 114,000 | 53,000 | 56,000 | 62,000 | 78,000 |

Here spinning pays. But even spins of 1,000 us failed, which suggests that the caller was waiting for the spinner's own core. So
`sched_yield` was tried again, with a pause after any yield that loses a time slice:

| | All loads | Warm | In-memory file system, 4 busy cores |
|---|---|---|---|
| 100 us, no yield | 312/630, 282/499, 278/503 | 240/441, 221/311, 223/323 | 178/236, 169/223, 157/193 |
| Yield, pause of 32 times the loss | 275/583, 244/487, 231/437 | 207/380, 182/312, 168/302 | 220/402, 206/353, 181/256 |
| Yield, pause of 50 ms and then 1 s (513da1e; another machine, two runs) | 253/495, 255/536 | 205/330, 186/326 | 192/365, 191/383 (no yield there: 155/184, 166/218) |

The longer pause was expected to remove the cost on busy cores, and did not. A render node's cores are busy, so 513da1e was reverted.
After that, a third machine gave 374/738, 321/698 and 296/577 for all loads, so yielding may well gain on idle cores.

## The cause was queueing, not waking

The sections above blame idle cores that must wake. A scheduler trace (`perf record -e sched:sched_switch -e sched:sched_waking`, 2.5 s of
the shot load beside 64 peers, with one publish) shows otherwise:

| A woken caller ran after | Wake-ups | Mean wait |
|---|---|---|
| An idle core woke | 15,207 | 44 us |
| Its own reader left the core | 14,291 | 32 us |
| Another caller | 15,853 | 62 us |
| A reader on another core | 8,785 | 171 us |
| Another node's thread | 8,104 | 122 us |

Three of four wake-ups were queued behind a running thread, while about 24 of 32 cores were idle. The test kernel has a setting,
`sched_vcpu_pack`, that evidently prefers cores that are awake. A reader that spins without yielding therefore delays other mounts' callers.

A C model with 13 us of work in each round trip, and threads that wake every millisecond as background, gave these round trips in us
(one run each):

| Pairs, background threads | Blocking | Spinning | Following the caller, `SCHED_IDLE` while replying | The same, each pair on its own 3 cores | Both pinned to one core |
|---|---|---|---|---|---|
| 1, 0 | 103 | 36 | 24 | 23 | 20 |
| 1, 40 | 85 | 46 | 106 | 27 | 19 |
| 8, 40 | 97 | 54 | 71 | 26 | 20 |

Following loses once the scheduler moves the caller on each wake-up. Only pinning the caller would stop that, and a file system must not.

These variants ran in Pumalo, after the prefetching changes of prefetch.md, on one idle machine: 64 peers, 8 mounts,
`--rate 10 --duration 8s --shots 12`, one run each unless two are given, p50/p99 in ms.

| | All loads | Warm | Just published | Kept |
|---|---|---|---|---|
| Before | 235/378 | 186/292 | 333/379 | |
| Raw system calls on the device, and the load generator's fix (benchmark.md) | 218/351 | 172/280 | 327/375 | Yes |
| And spinning for 1 ms with `sched_yield` | 199/298, 192/295 | 167/265, 146/245 | 272/301, 262/295 | Yes |
| The row above, spinning for 200 us | 197/313 | 154/254 | 293/340 | |
| With a time slice of 100 us for every node | 192/298 | 151/251 | 274/314 | |
| With a timer slack of 1 ms for every node | 184/279 | 144/208 | 253/279 | |
| With `GOMAXPROCS=4` for the ring and the mounts' peers | 174/263 | 137/218 | 241/263 | |
| Following the caller's core | 323/539 | 251/486 | 434/540 | |
| Each mount's peer on its own 3 cores | 163/280 | 114/195 | 243/280 | |
| Its callers there too, as on separate workstations | 108/194 | 70/124 | 159/220 | |
| The same, following the caller's core | 144/249 | 100/199 | 182/260 | |

- **Raw system calls.** Go's monitor thread takes the processor from a goroutine that is in a system call after 10 ms without being
  rescheduled. The goroutine gets the same processor back, so that repeats every 70 us, each time with a wake-up.
- **Yielding** had failed twice because a reader cannot tell from its own spins whether the machine is busy. It now reads the number of
  runnable threads from `/proc/loadavg`, at most every 20 ms, and yields only while that is below the number of cores. The count is the
  whole host's: a peer that is confined to a few cores rarely yields, and one under a CPU quota spins against that quota.
- **Fewer Go processors** gave 283, 266, 294, 297 and 284 ms at p99 in five combinations, against 319 and 307. That only relieves a machine
  that runs 69 nodes, so the launcher was left alone.
- **Following the caller** lost even on dedicated cores, against the model. Each move costs about 100 us, and every handler that blocks
  starts a reader that must move again.

## On separate machines, following the caller wins

Everything above ran on one large machine. On four-core virtual machines a warm load took 127 to 340 ms, of which handlers were a
tenth. The C model (8 us of work in the server, 5 us in the caller) shows why. Round trips in us, three runs on a typical and on the
slowest of 14 machines:

| Server | Idle cores, typical | Idle cores, slowest | Four busy loops, typical |
|---|---|---|---|
| Blocking | 95, 87, 92 | 137, 155, 127 | 57, 108, 166 |
| Spinning | 50, 51, 52 | 65, 65, 54 | 116, 112, 120 |
| Spinning with `sched_yield` | 53, 54, 57 | 55, 59, 55 | |
| Spinning, and a `SCHED_IDLE` loop keeps every core awake | 45, 45, 44 | 53, 56, 52 | |
| Blocking, in `SCHED_FIFO` | 87, 86, 90 | 108, 128, 89 | 116, 116, 108 |
| Blocking, at nice -20 | | | 111, 114, 110 |
| Blocking, with a time slice of 100 us | | | 146, 56, 165 |
| Pinned to the caller's last core | 108, 101, 114 | 136, 263, 182 | 67, 58, 65 |
| The same, in `SCHED_IDLE` while it replies | 34, 34, 34 | 40, 39, 38 | |
| The same, always in `SCHED_IDLE` | 29, 28, 28 | 30, 32, 34 | |
| Both pinned to one core (the roofline) | 29, 28, 28 | 30, 30, 29 | 57, 54, 53 |

**A slow machine is one whose host wakes a halted core slowly.** On one core all machines are alike. Neither Go's timers nor its scheduler
are the cause, as the next table shows. Fresh memory is a second cause: in a profile of a peer that stored blocks, 28% of the time was the
kernel's first touch of new pages, which is also what a cold OPEN pays for the page that it stores.

A prototype with one switch for each change ran a warm load of 300 files from a C program (1,800 requests). Each figure is the median, over
nine machines, of the median of 3 to 5 loads, in ms.

| | Idle cores | The slowest machine | Four busy loops |
|---|---|---|---|
| Before: spin, yield if a core is idle, raw system calls | 89 | 174 | 133 |
| No spinning | 173 | 461 | 142 |
| Never yielding | 84 | 129 | |
| Always yielding | | | 140 |
| Always spinning for 1 ms | | | 159 |
| No raw system calls | 94 | 139 | 123 |
| No watchdog | 91 | 128 | 126 |
| `SCHED_IDLE` while replying, without following | 86 | 119 | |
| Following, without spinning | 207 | 515 | **89** |
| The same, in `SCHED_IDLE` while replying | **57** | **83** | 126 |
| That, moving but not staying pinned, with spinning | 74 | 115 | |

So the reader follows, and uses `SCHED_IDLE` only where it is needed. It takes that policy when the caller has left its core, and drops it
when a reply has taken 1 ms. That needs no count of idle cores. Yielding and the long spin were removed; commit 01014d5 has them.

The earlier objection to `SCHED_IDLE` was starvation. The thread now has that policy only inside what Go takes for one system call, where it
holds no lock and no garbage collection waits for it, and the watchdog resets the policy after 2 to 4 ms. Leaving the policy needs
`CAP_SYS_NICE`, so an ordinary user's mount only spins. The caller's core is read only during a LOOKUP, because `/proc/PID/stat` blocks
while that process closes descriptors in `execve`, and so would deadlock in a FLUSH.

The result, on seven other machines, alternating with `afa10f0`, in ms:

| | Idle cores | Four busy loops |
|---|---|---|
| `afa10f0` | 101, 92, 85 | 200, 185, 208 |
| Following | 70, 65, 68 | 125, 123, 126 |
| Without following | 106 | 201, and 210 without spinning |
| Following, never in `SCHED_IDLE` | 328 | 126 |
| Following, always in `SCHED_IDLE` | 65 | |
| The caller in another scheduling group (`setsid`): `afa10f0`, following | 100, 64 | |
| Two callers, whom the reader does not follow: spinning | 111 | 319, 265 |
| Two callers, no spinning | 161 | 248, 215 |

Spinning loses on busy cores and wins on idle ones, so it now runs only while `/proc/loadavg` shows an idle core.

In `pumalo bench shot-load` on seven machines, without and with following, p50/p99 in ms:

| Run | Cold | Warm | Just published |
|---|---|---|---|
| 1 | 539/1210, 434/634 | 217/335, 171/239 | 396/551, 357/790 |
| 2 | 449/972, 418/745 | 191/302, 172/216 | 317/1110, 342/752 |
| 3, other machines, with load profiles | 341/620, 194/462 | 203/455, 140/391 | 308/458, 245/370 |

A trace of the third run has 97-99% of a load's requests on a pinned reader, with 13 to 40 moves. The gaps of 40 to 500 us between requests fell
from 30-120 ms in a load to 3-17 ms. A warm load's remainder is about 70 ms of handlers and replies, which now include the caller's own time,
and 5 to 10 lookups that take 1 to 5 ms each.

- **Checking the caller's core after two slow waits in a row**, instead of after a growing count of all waits, changed nothing on idle cores
  (63 and 70 against 64 and 65 ms) and gave 111 against 143 ms on busy ones, in one run.
- **A caller whose lookups nearly all start another reader** made each of them move: 3,400 moves in 7,000 requests, and twice the
  handlers' time. A new reader now lowers the score that following needs. Those were lookups in history, whose permission check derived
  two contexts from the request although it rarely waits. Without those, 1,500 of 1,500 such lookups ran on a pinned reader, against 8. Neither
  fix was timed.
- **The idle reply as a raw system call** gave 63 and 66 ms, too little for a garbage collection that could wait on a starving thread.
- **Fewer requests** were not built. Attributes in LOOKUP replies would save about 60 of 2,230, and the others cannot be cached without stale answers.

**A wrong guess: that a gain on the small machines would hold on every machine.** On the quiet 32-core machine, a warm `pumalo bench
search-path --files 30` on 8 mounts took 869, 835 and 752 ms, against 388, 327 and 332 for `afa10f0`. Another 32-core machine gave 117 and 147
with following and 229 without, but 903 with `SCHED_IDLE` turned off, so the likely cause is a kernel that moves the caller all the same. The reader
now stops following for 1,024 requests when the caller leaves more than once in 32. That cut the 903 to 284 and 255, and kept 121 and 152 where
following works. It was not timed on the quiet machine or on separate machines.

### CPU at 1,000 calls a second

Percent of a core for `stat` calls 1 ms apart, as medians over seven machines.

| | 300 paths in 44 directories | One path, other machines |
|---|---|---|
| `afa10f0`, whose 1 ms spin never ends | 100 | 98 |
| Now | 16, 17 | 12, 13 |
| Without following | 19 | 11 |
| Waiting through Go's scheduler, not in a raw `ppoll` | 23 | |
| Without the watchdog | 18 | |
| The C server, with no handler | | 4.4 (2.6 to 7) |

The watchdog's Go timer woke a thread 500 times a second, and a prototype without it took 17.5 against 19.3. Its `timerfd` is postponed by
requests and costs nothing measurable. The aim of 5% is about what the C server needs to sleep and wake on these machines. Of Pumalo's
time, a profile had 42% in context switches and wake-ups, 17% in handlers, 14% in Go's scheduler and 8% in reading the caller's core.

## Other changes on this path

- **Reusing the verification of a directory's hints** cut a failed lookup's handler from 14-17 to 10-11 us, and the warm load from
  279/508, 238/331, 227/345 to 238/327, 224/335, 220/390.
- **Answering 128 KiB READs without starting a reader**: a cold 2 GiB read ran at 1615, 1520 and 680 MB/s, against 310, 1199 and 1322. The
  low run of each was slow at writing too. A later measurement of the change gave only 1316 and 1037, so the gain is uncertain.
- **A kernel readahead of 2 MiB** (`read_ahead_kb`) instead of 128 KiB cut a cold 2 GiB read from 1216 to 1023 ms, in one run each. It is not
  set, because each fault in a mapping would then read 2 MiB.
- **Not tried:** storing pages ahead of a sequential reader. That notification can wait uninterruptibly for a page that is being read.

## One large machine is slower

With 64 peers and 8 mounts on one 32-core machine, the shot load's median was 299-325 ms at 46207b4, against 196-246 for afa10f0. Not
following a caller that the kernel moves brought it to 262-277, against 170-272. At 41e269a, before following and before yielding
and the long spin were removed, the two were level. 153e4f1, which has profiles, slices and the archive but the old reader, took 287, 233 and 237
against 287, 266 and 287 for the present one.

Switches in one build isolated it (`--rate 10 --duration 8s --shots 12 --max-file-size 16MiB`). The host was starved during the first round.

| Median of all loads, ms | Round 1 | 2 | 3 |
|---|---|---|---|
| afa10f0 | 430, 293 | 254, 257 | 212, 209 |
| Following, spinning for 100 us | 378 | 362 | 283 |
| Following, spinning for 400 us with `sched_yield` (kept) | 316 | 283 | 242 |
| The same, without following | 327 | 278 | 257 |
| The same, without load profiles | 283 | 228 | 227 |

**A wrong guess: that following was the cause.** It was the removal of yielding, which gains nothing on four cores and a sixth here. The
spinner runs only while a core is idle, so a yield cannot give a time slice to a renderer. Profiles cost the rest: on loopback they hide no round trip. Recording
was 31% of a lookup's handler, and matching save rules a quarter of an OPEN's. Trimming both, and not polling a live profile while a task is idle, halved the
profile's messages and left the median at 239-242 against 179-255.

With yielding back, and on a 32-core machine with Linux 7.3, a warm `search-path` took 170 ms against MooseFS's 1,039-1,240, and a first `ls -lR` 240 against 791-896.

## Work after the reply

On the quiet 32-core machine the kernel moves the caller, so the reader follows it for only a sixth of a small shot's requests. The others take 50-60 µs at the median from a reply to the next request, and the reader spins meanwhile.
A third of a lookup's handler was the records for the profile and the predictor, which the answer does not need. They now run after the reply, as does an open's record. A lookup that must wait still reports first, so that its neighbors load meanwhile.

The median handler of a lookup fell from 7.6 to 5.3 µs, where 62e90e5 has 6.6, in one run each on the shared machine. A reader that shares its caller's core gains nothing.

| Not built | Why |
|---|---|
| `FOPEN_NOFLUSH` for read-only opens, which would save a seventh of the round trips | Any close of a file must end its process's record locks, and a lock can be taken after the open |
| A READ's record after its reply | It decides whether the fetch is of the whole file |
| Keeping a pinned reader through a handler that blocks | The quiet machine's reader is rarely pinned. On the shared one, the twelve requests after each wait cost a load about 9 ms |
