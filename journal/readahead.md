# Readahead across files

## Problem

At 1b1435e a mount read ahead only within one file, with one stream and at most 32 MiB. The link idled at each file's start, and the readers
of a crowd all needed the same few blocks. Beside that, the tree fetched the first block of every neighboring file ([prefetch.md](prefetch.md))
and went on while a quarter of them were used, so a task could fetch four times what it read.

The aim is to keep the link busy, and to fetch at most 1.3 times the bytes that a task reads (1.4 for sparse reads).

## Design

Predictors propose ranges with their distance from the reader. The scheduler ([swarm-designs.md](swarm-designs.md)) decides when to fetch them.
Each process group has its own accounts. A class is the files with one suffix, above or below 1 MiB.

| Predictor | Proposes | May waste |
|---|---|---|
| Stream | The rest of a sequential run, for up to 16 runs in a file | 16 MiB and a sixth of the bytes read |
| First blocks | The start of neighboring files: a block if their class is read whole, else the header that was last read | 1 MiB, or 8 MiB for a class that is read whole, or a fifth of the bytes read from data blocks |
| Walk | A profile's whole files in its order, and the rest of the subtree in name order | With first blocks, a fifth of the bytes read from data blocks; 64 MiB while nearly all proposals are read |
| Neighboring roots, in the tree | The roots beside a missed one, which hold files of up to 16 KiB | 1,024 roots and one for each ten that are needed |

## Each change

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

## What the bound costs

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

## Against 1b1435e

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

On an idle machine [the small shot is slower](swarm.md#what-one-machine-lost). The byte ratios of this entry are from before first blocks got that fifth.

The read path has grown from 4,044 lines to about 6,080: the predictors and file reader from 2,076 to 3,040, and fetching with the swarm from 1,968 to 3,045.

## Still over the bound

| Workload | Fetched over read | Cause |
|---|---|---|
| Every second of 10,000 small files (77 MB) | 1.46, from 1.97 | Probably the fixed allowances, about 25 MB |
| Every second of the 20,000, after a profile of all | 1.34, from 2.06 | The profile's window adds to the others |
| One frame of an animated USD file through `mmap` | 1.70 | Not traced |

Copying each file of the shot out of a mapping still fetches 0.9% in slices, from 1.5%.

## Wrong guesses and options not taken

- A stream was copied after its slice had been shifted, so a sequential reader began anew at each read. Tests of the predictor came only after that.
- Separate allowances looked safe one by one, and added up to 1.39.
- I blamed the small shot's further waits on the allowance of 1 MiB. With 8 MiB for every class whose headers are read they remained (the run
  with 719), and the header and four tiles rose from 1.30 to 1.69. They are probably tiles that the larger first fetch had included.
- A steady refill of the budget bounds waste for each second, not for each byte, so a slow task wasted most.
- Starting the walk at the first file, in place of first blocks, was not built: a small shot jumps between library directories, and each jump
  restarts a walk.
- The roots of neighbors stay in the tree, because `stat`, listings and the permission checks of past versions need them without any read.
