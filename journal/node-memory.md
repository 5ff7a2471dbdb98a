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
