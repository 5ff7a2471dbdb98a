# Space for appends and small writes

A save stored each changed 256 KiB block whole, and a root with up to 9 KiB of block references. Versions stay for a day,
so logs that commit each second and databases that commit single pages would fill the studio's disks. On a local cluster
with five peers, by the growth of `df`, for each of the three copies (one run each):

| Through the mount | Written | afa10f0 | With patches |
|---|---|---|---|
| 1,000 appends of 250 bytes, each with its own `close` | 244 KiB | 120 MiB | 1.5 MiB |
| 2,048 random 4 KiB writes to a 128 MiB file, one save | 8 MiB | 387 MiB | 7.8 MiB |
| 300 SQLite transactions that update one of 50,000 rows | | 153 MiB | 9.1 MiB |

## Designs

1. **Smaller blocks** for files that get small writes. Each file records its block size, so this needs no new format.
2. **Patches.** The file keeps its tree of whole blocks. A second, small tree lists the ranges that override them.

`go test -run xx -bench WritePatterns -benchtime 1x ./internal/version` counts the bytes that a commit stores, roots and
nodes included, and the blocks that a cold read of the whole file then fetches. The counts are exact, with one seed.

| Pattern | Bytes written | 256 KiB blocks | 16 KiB blocks | 4 KiB blocks | **Patches** |
|---|---|---|---|---|---|
| A: 1,000 appends to a new file | 250 | 125,327; 1 | 8,798; 16 | 3,945; 62 | 1,533; 8 |
| B: 200 appends to a new file | 80 | 8,204; 0 | 8,204; 0 | 8,204; 0 | 691; 7 |
| C: 5,000 appends to 60 MiB | 250 | 135,613; 245 | 10,586; 3,933 | 8,620; 15,728 | 1,781; 253 |
| D: 2,048 random pages of 64 MiB, one commit | 8 MiB | 64 MiB; 256 | 28.5 MiB; 4,112 | 8.6 MiB; 16,448 | 7.6 MiB; 529 |
| E: the same, a commit for each | 4,096 | 271,658; 256 | 26,497; 4,112 | 15,665; 16,448 | 9,247; 994 |
| F: 4,000 random pages of 8 MiB, a commit for each | 4,096 | 263,465; 32 | 25,978; 514 | 13,649; 2,056 | 16,962; 138 |
| G: 2,000 commits of a header page and three Zipf-distributed ones, 16 MiB | 16,738 | 916,090; 67 | 83,077; 1,073 | 47,495; 4,286 | 41,195; 298 |

Patches are kept. 4 KiB blocks store less only in F, by 20%, and need 15 times the fetches there. They also still rewrite
a 9 KiB node for each level, and an existing file would have to be stored again to get them.

A log of writes in the root, merged for the whole file, was considered and not built. The root must stay small, so after
some dozens of random writes it has to fold blocks that have one page changed each, which is today's cost again. The index
has to grow with the file, which makes it a tree.

The extents are in the index, not in the patch blocks. A read of one page therefore fetches exactly one data block, and
knows the byte range in it that it needs.

## Merge policy

Each row changes one parameter of the first. Cells are bytes for each commit, and fetches, as above.

| Policy | A | E | F | G |
|---|---|---|---|---|
| **4 sources, 8 in the last block; geometric merges; fold at 1/2; 2 KiB nodes** | 1,533; 8 | 9,247; 994 | 16,962; 138 | 41,195; 298 |
| 1 source | 46,849; 2 | 21,681; 529 | 77,829; 68 | 247,922; 141 |
| 2 sources | 12,635; 3 | 11,844; 736 | 34,676; 100 | 100,246; 205 |
| 2 and 4 | 2,787; 4 | 11,844; 736 | 34,676; 100 | 99,406; 208 |
| 3 and 6 | 1,788; 7 | 10,010; 884 | 21,104; 126 | 54,104; 260 |
| 8 and 12 | 1,394; 13 | 7,929; 1,641 | 13,593; 185 | 34,135; 408 |
| 64, which is almost no merging | 3,651; 21 | 6,827; 2,247 | 6,982; 1,809 | 21,678; 2,711 |
| Merge only the smallest source | 3,709; 9 | 9,055; 1,298 | 39,910; 171 | 89,043; 357 |
| Also merge sources of twice the merged size | 1,596; 9 | 9,832; 955 | 17,989; 128 | 43,876; 283 |
| Fold at 1/4 | 2,132; 7 | 9,247; 994 | 18,256; 129 | 45,704; 267 |
| Fold at 1/8 | 2,999; 9 | 9,993; 990 | 23,641; 117 | 56,445; 240 |
| 1 KiB nodes | 1,533; 8 | 8,607; 1,024 | 16,631; 145 | 39,683; 318 |
| 4 KiB nodes | 1,533; 8 | 10,321; 979 | 18,001; 134 | 44,004; 291 |
| 8 KiB nodes | 1,533; 8 | 12,959; 972 | 20,078; 132 | 47,953; 287 |

Below four sources the space rises steeply, and above it the fetches do. Without merging, appends take more space, not
less, because each root lists every source. A file with random writes everywhere needs up to five times the fetches of a
whole one, and a log at most eight more. A 1 KiB node stores up to 7% less, but adds levels, which a cold read fetches in turn.

Files of up to 16 KiB are inline, and at first were to stay so. Row B shows the cost: a short log would store 100 times its
writes. They now get patches too, and such a file costs a cold reader one more round trip. A file that is written whole
stays inline.

A save that writes half of a file folds all of its patches. So a file that is written whole has the hashes that it had
before, also if its header is written last or its buffers were stored early. A new sparse file can have patches.

## Upgrades

afa10f0 refuses a root of format version 2. Its collection then stops, unless it is told to ignore unreadable blocks, in
which case it would delete the file's data. Its mounts could not read the file either.

| Option | Verdict |
|---|---|
| A setting that the administrator turns on | Wrong by default, or unsafe by default |
| Ask the running peers | Half of the workstations are off at night |
| **A level in the ring, raised when every enrolled node has reported it** | Kept |

The raise and the enrollment of an old node both compare and swap the level's record, so one of them fails. A node that
has learned the level writes it into a file that afa10f0 validates at its start, which prevents a downgrade. Two costs
remain. A retired machine holds the level back until it is revoked. And a node that is downgraded while it is stopped, just
as the last other node is upgraded, still starts; the members refuse its check-ins, and its log says why.

A trial upgraded three members and five peers from afa10f0 one at a time. With one old peer left the level stayed at 1,
and that peer read the appended file and ran a collection. The level rose after its upgrade, `fsck --read-data` found no
problem, and afa10f0 then refused to start.

## What the tests catch

Eleven bugs were planted, and the tests caught seven. They missed a truncation that left bytes behind a patch of zeros, a
comparison that ignored the offset in a source, reuse of a buffer after a failed `Put`, and a decoder that accepted an extent
past its source. Each now has a test. 10,000 model cases and 1.2 million fuzz inputs found no bug in the real code.
