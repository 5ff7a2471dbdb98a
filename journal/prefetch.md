# Prefetching for cold loads

The design of this entry was replaced by that of [readahead.md](readahead.md), except for the neighbors of a past file's permission check.

## Problem

A render task opens its files one at a time. Each file that the peer has not seen costs a ring read for its pointer, a fetch of its root,
and for the 30% above 16 KiB a fetch of data, all in sequence. Such a wait takes 0.8 to 1.4 ms on the test machine, mostly in thread
wake-ups, and a cold load of 300 files had about 450 of them.

## Design

Prefetching only fills caches. Every answer is still confirmed by the ring or a lease.

1. **Neighbors.** A lookup that lacks a lease or a root loads up to 32 neighboring entries in the background: one ring read, one batch of fetches.
2. **First blocks.** It then fetches the first block of each of those files, as does entering a directory.
3. **Small subtrees.** A lookup of a directory loads whole levels below it, up to 512 entries, at most once a second.
4. **Small files into the page cache.** The first OPEN of an inline file stores its bytes in the kernel, which saves its READ.

`shot-load` reads every file of each directory that it enters, which is the best case. Random access to a large tree is the worst, where
each miss would cost 32 fetches. So each prefetched item takes a token, and its use adds four. Prefetching continues while a quarter
of it is used. Otherwise it is limited to 2,048 roots and 128 blocks in 10 s.

## Measurements

Idle 32-core virtual machine, 5 ring members, 64 peers, 8 mounts, three runs in turn, p50/p99 in ms. Each row adds one change to the row above.

Before read leases existed, on first loads through pinned mounts (which need no confirmation), all 8 mounts loading at once:

| | First pinned load | MB that one peer fetched |
|---|---|---|
| No prefetching | 527/719, 468/579, 474/566 | 126, 126, 128 |
| 1. Neighbors | 319/391, 300/366, 317/371 | 126, 125, 125 |
| 2. First blocks | 270/314, 260/309, 275/327 | 125, 127, 125 |

With leases, at 10 loads/s and 20 saves/s:

| | Cold | Just published | First pinned load | Lookups that waited | READs from cache |
|---|---|---|---|---|---|
| 1 and 2 | 366/490, 336/521, 322/537 | 411/575, 402/527, 394/559 | 269/330, 241/313, 245/301 | 5,800 | 27,000 |
| 3. Small subtrees | 363/501, 300/468, 288/437 | 417/582, 403/535, 384/507 | 212/306, 199/291, 179/276 | 5,200 | 27,000 |
| Reuse of verified hints (fuse-round-trip.md) | 317/500, 297/438, 278/488 | 381/539, 380/485, 365/490 | 199/297, 191/292, 184/309 | 5,100 | 27,000 |
| 4. Page cache | 296/440, 260/468, 237/429 | 380/504, 362/483, 345/437 | 211/288, 193/297, 172/258 | 5,200 | 12,900 |

The waiting lookups include those of saves and publishes. Step 4 raises the mean OPEN from 10 to 15 us, and does nothing on a pinned
mount, which gets no OPEN. Step 3 gained nothing measurable on just-published shots, against expectation; the next section has the cause.

## What a log of every wait showed

The totals above looked plausible, and hid four faults. Logging each request that blocked, with its path and stack, found them at once.

| Fault | Cost | Change |
|---|---|---|
| A node with a cached root counted as prefetched, even without a lease | One ring read per file on the mount that published a shot, and on any peer whose lease session had ended | Prefetching also looks at leases |
| A new shot's first lookup changes its parent's pointer, so it is the second run of a read, which did not prefetch | No subtree for just-published shots | Second runs prefetch too |
| A subtree was loaded only once | A warm load waited for each file saved since | It is loaded again after a second, which fetches only changes |
| The first blocks of whole subtrees used up the budget, which only uses and misses refilled | After a library directory, the next shot waited for nearly every block | Blocks only for directories that are entered; the budget refills with time |

Lookups of over 200 us fell from 5,499 to 882 in a run of about 105 loads, saves included. With `--rate 10 --duration 8s --shots 12`, all
loads went from 284/517, 342/641, 313/589 and 281/492 on two machines to 235/378 on a third. The four changes were not timed separately. A
cold load now waits about 20 times, mostly for the sparse blocks of large files.

Interpreter start-up along 200 directories still waited for each level of each package. Loading up to 96 entries below the neighbors cut its
cold p50 from 1160, 1120 and 1117 ms to 930, 520 and 443 (`pumalo bench search-path --files 30`, 8 cores of a busy machine). On an
idle machine with 64 peers, all these changes together gave only 591, 897 and 1360 against 1337, 1010 and 1420, and a first `ls -lR` got
slower: 537, 606 and 577 against 523, 516 and 504. With those of fuse-round-trip.md, the shot load went from 326/660 and 271/527 to 182/330
and 181/316, in alternating runs.

Two further steps were expected to gain about 10 ms each, and gained nothing. One idle machine, `--rate 10 --duration 12s`, just-published loads:

| | Without | With |
|---|---|---|
| The first OPEN also stores a cached first block in the kernel (1abb54b, reverted) | 233/294 | 251/319, 239/289 |
| Files of up to 1 MiB are prefetched whole (both with fewer Go processors) | 217/266 | 225/271 |

## Following a listing

A first `ls -lR` or `find` waited twice in each directory of more than 32 entries, which no lookup prefetches whole. A listing now loads
the directories below it, level by level. Files follow only once a program has looked up eight of them in the listing's order, so `find` and
an interpreter's scan of a package cause no further file fetch. They are then loaded 512 ahead of a depth-first walk.

Trees of 1,226 entries on seven machines with a round trip of 2 ms; the median over the machines of each run, in ms:

| | Without | With |
|---|---|---|
| First `ls -lR`, 35 directories of 34 files | 748, 639, 719 | 251, 245, 272 |
| First `find`, 35 directories of 28 files and 6 directories | 354, 346, 333 | 106, 101, 121 |
| The `find` that follows it at once | 50, 44, 41 | 54, 59, 114 |
| First `ls -lR` and `find`, 120 directories of 9 files, three levels deep | 432 and 103 | 381 and 95 |

The slower second `find` was not explained. On the last tree `afa10f0` took 587 and 152, and MooseFS 1,699 and 721. Turning off the subtree
prefetch of lookups there gave 498 and 97, so it stays. READDIRPLUS would save no request, because a file's entry has no timeout.

## Block size and inline limit

Same cluster, with steps 1 and 2. The large file has 2 GiB. Each first run was on a fresh virtual machine, whose first touch of any
memory is several times slower, so the large-file columns show the second and third.

| | First pinned load | MB fetched | Write, MB/s | Cold read, MB/s | First run's write and read |
|---|---|---|---|---|---|
| 256 KiB blocks, 16 KiB inline | 270/314, 260/309, 275/327 | 125 | 585, 581 | 1230, 1292 | 287, 405 |
| 64 KiB blocks | 279/330, 290/356, 282/335 | 95 | 401, 447 | 1200, 1175 | 415, 534 |
| 1 MiB blocks | 258/306, 277/348, 265/316 | 179 | 609, 615 | 1001, 1252 | 645, 849 |
| 64 KiB inline | 248/291, 287/342, 256/301 | 126 | 534, 618 | 1174, 1366 | 628, 1394 |

Load time follows the number of waits, not the bytes, so none of them changes it. Smaller blocks save a quarter of the traffic and cost a
quarter of the write rate. A larger inline limit would make a cold `stat` fetch up to 64 KiB. The defaults stay.
