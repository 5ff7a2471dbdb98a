# Readahead across files

The first part describes today's predictor. [The second](#the-first-version) is the entry of an earlier one, in commit 26137bb, which was never released.

## Problem

At 62e90e5 five prefetchers each had an allowance of their own: a stream for each file, three budgets in the tree ([prefetch.md](prefetch.md)) and the
[profiles](load-profiles.md). The link idled at the start of each file. One read of 4 MiB in each file fetched 3.0 to 3.8 times its bytes. A lookup of any small directory leased
the files below it, so on 495 machines writers revoked 90,000 leases a second that nobody had used. The version of 26137bb filled the link, but kept separate
allowances, left roots to the tree, and slowed the small shot by 13%.

## Design

A task is one process group in one tree. Its calls update its records, and one goroutine plans for it.

| Predictor | Proposes | Share of the allowance |
|---|---|---|
| Stream | The rest of a run, or as much as the other runs of its class have had | 7/8, and all for its first MiB |
| Profile | Listed roots and starts of files; whole files in their order; tiles as long as they are read | 7/8 |
| Walk | Roots and the predicted part of files, outward from the task's position, with the suffix that it is reading first | 7/8 in its directory, 3/4 at the next level, 1/2 beyond |
| Whole files of tiles | The smallest that fit | 1/2, or 3/4 behind a profile |

A class is the files with one suffix, above or below a block. Its prediction is the median of its last 32 files.

**One budget.** Each prediction is charged until it is used, and ranges that the peer has already are not charged. The charges never exceed the allowance, so that is the
most that a task can waste, wherever it stops. The allowance is a third of what the task has read in sequence and an eighth of the rest. While that is less, it is 4 MiB and three times the
predictions that were used, up to 24 MiB. That limit rises to 80 MiB for a task that reads whole files in a crowd, and toward it by a third of what the tasks of its profile have read.
**So the bound of 1.4 holds from 60 MiB on, or from 200 MiB with such evidence. A smaller task can waste the start allowance.** No bound in proportion can hold from the first byte, because the first prediction precedes any read.

**Writers.** A lookup counts as a use only once its thread reads the file or goes on to another, so an overwrite is none. The walk skips a directory until the task uses four of its files in quick succession, if

- this peer has written in it, or a predicted file in it lost its lease before its use. That lasts a minute, and doubles up to 16;
- or it has changed since the task arrived, or within a minute by a host that made none of the task's recent input.

A file that was just overwritten in place predicts no neighbors, and a profile omits the names in a directory that its task writes.

**A crowd's profile.** One peer answers all readers of a profile, and each polled it up to 125 times a second. Those after the first 32 now take only its first pages, only the
leading task sends additions, and about eight report. This was not measured by itself.

## Each change

From the tests of package readahead, on a fake clock with a fake tree, with one mechanism switched off at a time. The shot has 1,000 layers, 250 textures and 20 caches in 100 directories, read on
four threads. These are counts of one run each, and not times.

| Mechanism | Workload | Measure | Without | With |
|---|---|---|---|---|
| The walk | The layers in name order | Lookups that wait; batches | 1,045; none | 20; 9 |
| | The whole shot | Bytes that were not proposed | 3.6% | Under 0.1% |
| The allowance follows the hits | The layers in name order | Batches | 61 | 9 |
| | The layers in random order | Lookups that wait | 404 | 35 |
| The current suffix first | All kinds in each directory | Bytes that were not proposed | 0.7% | 0.2% |
| The class's length of a run | 4 MiB of each of 16 files | Wasted over read | 0.375 | 0.055 |
| Small textures whole | The header and eight random tiles of each | Dependent reads that wait, of 2,250 | 1,632 | 1,358 |
| | The same behind a profile, which raises the allowance | | 1,566 | 871 |
| | | Wasted over read, with a quarter of the caches | 0.04 | 0.21 |
| Listed tiles only while they are read | The same, where the profile has other tiles | Dependent reads that wait | 1,087 | 871 |
| A slow start for unopened large files of a sparse task | A random quarter of the caches | Wasted over read, when it was added | 0.22 | 0.08 |

The last gains nothing in that layout any more (0.056 against 0.055), because the walk now also leaves the files of directories alone that are entered neither in order nor widely.

Through the mount, in the scenarios of `predictions.py`:

| | 62e90e5 | Now |
|---|---|---|
| 4 MiB of each of 24 files, fetched over read: by `pread`; through a mapping | 3.03; 2.49 | At most 1.4 |
| Leases revoked by 192 saves of three writers in sibling directories | 351 | 0 |
| Leases that a render task holds on 16 other frames | 16 | 0 |

With 16 files, `pread` fetched 87 MiB for 64. The fake tree wastes 3.5 MiB there, so the rest is probably the kernel's own readahead, which looks like a use.

## On 245 machines

Commit d513ad4, together with the swarm, and before the last four rows of the table above. Seconds, median/p99, one run. [time-at-full-size.md](time-at-full-size.md) has the machines.

| | Layers | Textures end | Load | Limit |
|---|---|---|---|---|
| Crowd | 1.4/4.0 | 12.7/21.6 | 23.0/33.6 | 0.23; 8.8; plain TCP 18.8/27.6 |
| Farm, cold | 1.3/10.8 | 6.6/20.6 | 8.2/23.8 | 0.22; 1.9; 3.9 |

- **The layers miss their limit.** On one machine a cold task waits in about 45 lookups, and its 1,000 layers still take 0.42 s, for about nine FUSE requests each. The 1.3 s on two cores were not traced.
- **A farm task waited for 1,800 tiles, at 10 ms each**, while its link was a quarter full. That led to the whole small textures.
- **The caches of the farm do not load during its tiles.** Each task reads a random quarter, so three of four predicted bytes would be wasted: 40 MiB of budget would save 0.17 s, where the same budget for textures saves
  700 dependent reads. A profile whose tasks agree on their caches does load them early.
- **A crowd on a new shot loads no textures during its layers.** No task has opened one yet, and a farm's first tasks look the same until then.

## The small shot

`pumalo bench shot-load` runs all loads of a mount in one process, which showed what the fake tree did not. A build that logged each wait, with the state of the budget, found these:

| Fault | Seen as | Change |
|---|---|---|
| A view's profile session woke itself while it had no room | First pinned loads of 1,400 ms against 121, and 107 CPU-seconds against 38 | It waits for room |
| Ranges in the kernel's cache were charged, and no read refunded them | With the fault above, two fifths of the profiles' names were not loaded | Local ranges are free |
| A file that the process had once written never counted again | Every lookup of the publisher's own load waited | Opening it for reading clears that |
| The planner rested while the task waited | Three or four waits in each new directory, where one is needed | A short pass for that directory does not rest |
| A pass held the task's lock for milliseconds, and each saved file started one | Probably most of a warm load's 267-319 ms against 213-278, on an idle machine | It yields after 64 entries, and saved files start one pass a second |

**After these the small shot is still slower than at 62e90e5.** Both versions ran at once, with 8 peers and 4 mounts each, on a machine whose load average was about 200. The new one has the swarm and every
other change of this release too, so the share of readahead is unknown. The last three runs also have 7df3c54, and the machine was slower.

| `--shots 12 --rate 5 --duration 8s --max-file-size 8MiB` | 62e90e5 | Now |
|---|---|---|
| Median of a cold load, ms | 276, 211, 644, 2,108, 522 | 290, 324, 840, 2,230, 608 |
| Of a warm one | 107, 114, 606, 1,474, 271 | 116, 128, 683, 1,640, 436 |
| Of a just-published one | 205, 204, 369, 1,017, 390 | 283, 250, 636, 2,048, 585 |
| MB from peers | 152, 153, 147, 161, 151 | 173, 153, 158, 161, 157 |
| CPU-seconds of the peers with mounts | 29, 29, 32, 35, 35 | 30, 33, 35, 39, 39 |

[A later trace](long-lived-readers.md) found the main causes. These three were our guesses. The planner took 5% of a peer's CPU time in one profile. The first block of a tiled file is no longer fetched whole. And a saved file now costs a warm load
one wait, because its lease is not taken again at each lookup of the shot.

## Wrong guesses and options not taken

- That a file of which 1 MiB was read in order will be read whole. Four threads that each read 4 MiB then wasted 0.46 of their bytes. It now takes 8 MiB, or a complete file of the class.
- That the records of a task are small. They kept each root, with up to 16 KiB of content, outside the memory cache. They now keep only a small file's size.
- That a process is a task. A long-lived one had used many shots, so the walk went on into their siblings. It now starts anew after three quiet seconds.
- That a test which failed after leases on parts was wrong. It had found that a just-published directory counted as busy ([partial-leases.md](partial-leases.md)).
- Loading a subtree at the lookup of its directory, as before, would save about two round trips, but it precedes any sign that the process reads.
- An allowance that time refills was not built again, for the reason below.

# The first version

## First version: problem

At 1b1435e a mount read ahead only within one file, with one stream and at most 32 MiB. The link idled at each file's start, and the readers
of a crowd all needed the same few blocks. Beside that, the tree fetched the first block of every neighboring file ([prefetch.md](prefetch.md))
and went on while a quarter of them were used, so a task could fetch four times what it read.

The aim is to keep the link busy, and to fetch at most 1.3 times the bytes that a task reads (1.4 for sparse reads).

## First version: design

Predictors propose ranges with their distance from the reader. The scheduler ([swarm-designs.md](swarm-designs.md)) decides when to fetch them.
Each process group has its own accounts. A class is the files with one suffix, above or below 1 MiB.

| Predictor | Proposes | May waste |
|---|---|---|
| Stream | The rest of a sequential run, for up to 16 runs in a file | 16 MiB and a sixth of the bytes read |
| First blocks | The start of neighboring files: a block if their class is read whole, else the header that was last read | 1 MiB, or 8 MiB for a class that is read whole, or a fifth of the bytes read from data blocks |
| Walk | A profile's whole files in its order, and the rest of the subtree in name order | With first blocks, a fifth of the bytes read from data blocks; 64 MiB while nearly all proposals are read |
| Neighboring roots, in the tree | The roots beside a missed one, which hold files of up to 16 KiB | 1,024 roots and one for each ten that are needed |

## First version: each change

One machine, 12 peers, one thread on a peer with empty caches, every byte compared. Fetched bytes are `read_bytes_total` of the sources `peer` and
`store`. A temporary build also counted the bytes that arrived as slices, and the FUSE requests that had to start a fetch ("waits").
The machine was overloaded, so there are no times, and repeated requests add up to 3% to the bytes. Each figure is one run.

The data: a shot of 480 files and 573 MB; 20,000 files of 1-47 KiB in directories of 100; 500 files of 130-260 kB in one directory.

| Change | Workload | Measure | Before | After |
|---|---|---|---|---|
| A profile's adjacent ranges are merged | The 500 files, with a profile | Bytes in slices | 24% | 0 |
| First blocks follow the class, instead of 128 KiB of each large file | Four tiles of each large file | Fetched over read | 3.44 | 1.12 |
| | The header too | Fetched over read | 4.60 | 1.30 |
| | The shot, with a profile (also has the merged ranges) | Bytes in slices | 3.6% | 0 |
| The first read of a file whose class is read whole fetches its block | The shot in random order, reads of 8 KiB | Bytes in slices | 7.2% | 5.2% |
| That read has 2 MiB of room of its own | The same | Bytes in slices | 5.2% | 0.06% |
| A profile's window is that of a walk, not 192 MiB at once | First half of the shot, after a profile of all | Fetched over read | 1.56 | 1.19 |
| A profile's window of files stops growing at 1,024 | First half of the 20,000, after a profile of all | Fetched over read | 1.95 | 1.12 |
| Roots follow their hits, in the tree and in the walk | Every second of the 20,000 | Fetched over read | 1.82 | 1.39 |
| First blocks share the walk's room, and time refills no budget of a running task | The same | Fetched over read | 1.39 | 1.29 |
| Those two | A random half of the 20,000 | Fetched over read | 1.65 | 1.26 |
| Files below directories that were not entered leave 256 tokens unspent | Every second of the 20,000 | Fetched over read | 1.29 | 1.26 |
| A walk ascends only if a fifth of the task's files below the parent are outside the child | A crowd of 494 machines | Received over the shot | 1.15 | 1.03 |
| Profiles cover whole large files | A farm of 32 machines | p99 over a lone reader's | 1.94 | 1.52 |

The farm was measured with the profile's window of 192 MiB, and not again with the smaller one. The walk and the 16 streams were not
measured by themselves on real machines.

With the walk alone, before the other rows, these fetched at most 1.29 times what they read: one thread, `mmap`, a pack of 2 GB, tasks that read
different halves, a shot twice the size of the cache, 20,000 files, and Blender and USD scenes.

## First version: what the bound costs

| Waits | Before | After |
|---|---|---|
| 20,000 files in name order | 1,780 | 994 |
| 10,000 such files in directories of 25, in name order | 603 | 451 |
| The 500 files in name order | 5 | 6 |
| 30 files of up to 600 kB: reads of 128 KiB, of 8 KiB, random order | 5, 7, 8 | 10, 6, 7 |
| The shot in random order | 400 | 278 |
| The 500 files in random order | 71 | 161 |
| 20,000 files in random order | 4,019 | 11,228 |
| Every second of the 20,000 | 1,179 | 6,291 |
| The header and four tiles of each large file | 628 | 862 |
| `bench shot-load`, about 70 cold loads of small shots on two mounts, two runs | 367, 494 | 708, 719 |

A task that reads everything in random order cannot be told from one that reads a random half until it has read half. So it pays for the
bound, unless it has a profile.

## First version: against 1b1435e

Alternate runs on one machine whose load average was 100-200, so the times show only large differences.

| | 1b1435e | Now |
|---|---|---|
| `bench large-file --size 1GiB`, cold read, MB/s | 107, 87, 73, 96 | 117, 99, 99, 132 |
| `bench texture-reads`, fetched over read | 1.39, 1.37, 1.39 | 1.23, 1.23, 1.25 |
| Its p99, ms | 35, 47, 47 | 35, 75, 49 |
| The small shot at 10 loads/s, MB fetched | 1,408, 1,401, 1,398 | 1,334, 1,351, 1,343 |
| Its peers' CPU time, s | 217, 252, 521 | 277, 444, 454 |
| Its median, s | 0.8, 2.8, 12.8 | 4.5, 19.1, 7.5 |
| Its median at 2 loads/s with both versions running at once, s | 11.3 | 14.3 |

On an idle machine [the small shot is slower](swarm.md). The byte ratios of this entry are from before first blocks got that fifth.

The read path has grown from 4,044 lines to about 6,080: the predictors and file reader from 2,076 to 3,040, and fetching with the swarm from 1,968 to 3,045.

## First version: still over the bound

| Workload | Fetched over read | Cause |
|---|---|---|
| Every second of 10,000 small files (77 MB) | 1.46, from 1.97 | Probably the fixed allowances, about 25 MB |
| Every second of the 20,000, after a profile of all | 1.34, from 2.06 | The profile's window adds to the others |
| One frame of an animated USD file through `mmap` | 1.70 | Not traced |

Copying each file of the shot out of a mapping still fetches 0.9% in slices, from 1.5%.

## First version: wrong guesses and options not taken

- A stream was copied after its slice had been shifted, so a sequential reader began anew at each read. Tests of the predictor came only after that.
- Separate allowances looked safe one by one, and added up to 1.39.
- I blamed the small shot's further waits on the allowance of 1 MiB. With 8 MiB for every class whose headers are read they remained (the run
  with 719), and the header and four tiles rose from 1.30 to 1.69. They are probably tiles that the larger first fetch had included.
- A steady refill of the budget bounds waste for each second, not for each byte, so a slow task wasted most.
- Starting the walk at the first file, in place of first blocks, was not built: a small shot jumps between library directories, and each jump
  restarts a walk.
- The roots of neighbors stay in the tree, because `stat`, listings and the permission checks of past versions need them without any read.
