# Go's heap target on a node

Go collects when the heap has doubled. That suits neither end of a peer's range. Measured on a local cluster (5 ring
members, 8 peers, 2 mounts) on a 32-core machine shared with other jobs, at a load average of 50 to 110.

## Small heaps collect too often

A holder has a live heap of about 5 MB, and allocates each block that passes through it. `internal/node/heap.go` gives a
node that allocates more than 16 MiB/s at least 96 MiB between collections. Three alternating runs, with `GOGC=100` in
the environment to switch it off; CPU seconds of all nodes:

| | Default | With the headroom |
|---|---|---|
| Write 768 MiB | 17.7, 16.2, 15.7 | 15.8, 14.0, 14.2 |
| Read it on the other mount | 5.1, 5.3, 5.0 | 4.5, 3.7, 4.3 |
| 1,000 creates | 22.1, 25.7, 23.0 | 22.0, 22.9, 21.2 |
| Collections | 734, 657, 657 | 217, 224, 229 |
| Largest holder's peak memory, MiB | 60, 60, 63 | 153, 149, 188 |

Elapsed times were within the noise. A fixed higher `GOGC` or a ballast was not tried, because an idle peer would then
keep the memory, and 1,000 of them must fit on one machine. The tuner returns to the default at the first collection
after the load ends, which Go forces within two minutes.

## An idle node kept the headroom

Archiving makes every peer busy for a moment. On 64 peers that had archived 600 MiB, the mean was 90 MiB, with 60 MiB of heap in use, and Go
returns such memory over about five minutes. A node now returns it after 15 s of idleness. With 1,000 peers, two minutes after 256 MiB, the
p99 fell from 61 to 51 MiB (one run each).

The rest above the earlier 43 MiB is 4 MiB of program, and the connections to fragment holders, about 45 KB each, which close after five
idle minutes. 250 peers that were all connected to each other had 58 MiB at p99, and 52 later. With data in every bucket, 1,000 peers would
have more connections than that; this was not run.

## Large heaps waste memory

A full block cache doubled too, although it has no pointers to scan. The headroom is now limited to twice the scanned
bytes, with floors of 192 MiB and 25%. Peak memory of a peer that reads 1.5 GiB with the default 768 MiB cache fell from
1,122 MiB to 778 MiB (one run each). The writing peer peaked at 243 and 252 MiB.

`GOMEMLIMIT` was not tried: a limit below the live heap, which open files and pointer hints can exceed, makes the
collector run continuously.

## A regular expression

A heap profile of an idle peer showed 2.5 MB in `regexp`. `[\pL\pN...]{0,62}` copies the Unicode tables for each
repetition, which also cost every command 12 ms at start (`GODEBUG=inittrace=1`). The length is now checked apart.

## The program's own pages

Among 1,000 peers an idle one had grown from 50 MiB at 62e90e5 to 62-64 at d022bbe, against a limit of 60. With 64 peers, 11.2 of the 12.4 added MiB were pages of the program. The kernel maps
the neighbors of each page that is touched, and the initializers touch every package, so about 70% of the code and its tables are resident whether they run or not. Only a smaller program helps.

| Each row adds to the one before | Code and tables, MB | Of those resident, MiB | Anonymous MiB | `pumalo version`: CPU ms; page faults |
|---|---|---|---|---|
| 62e90e5 | 40.1 | 29.0 | 14.2 | 10.5; 987 |
| d022bbe | 65.8 | 40.2 | 15.4 | 12.8; 1,305 |
| [Without gocloud.dev](backups.md#what-the-libraries-cost-other-commands) | 49.0 | 33.6, with ten peers | | |
| One instantiation of otter's cache for the small tables | 46.0 | | | ; 1,127 |
| Regular expressions are compiled at their first use | 46.1 | | | 10.7; 1,058 |
| The same with cgo, as a plain `go build` has it | 47.1 | 33.9 | 15.1 | |
| An idle node collects after a quarter of its live heap | 47.1 | 34.1 | 13.9 | |

The memory is the median of 64 peers, 75 s after their start, in one run each. The builds without a remark are static. The commands are medians of 200 alternating runs, on a machine with a load average of 70.

- The last change costs a collection of 20-30 ms about every 30 s, in the second minute of that cluster. That is up to 0.1% of a core.
- A command's start is mostly page faults: half of its CPU time, by `perf`. The S3 library's initializers still allocate 0.4 MB of all 1.4, for its tables of endpoints.
- Not taken: `MADV_DONTNEED` on the program's pages after the start. It would lower the figure and free nothing, since the pages stay in the page cache.
- Not built: an S3 client of our own. It would save about 3 MB of the program, and lose the library's sources of credentials.
