# File trees, directory nodes and the hash library

Every save and every cold read passes through `internal/version`, so its cost per byte and per directory edit is a
floor under both. All figures come from `go test -run xx -bench . ./internal/version` on a 32-core AMD EPYC VM that
other builds shared (load average 10 to 18). Ranges are over three runs.

## Directory node size

An edit rewrites one node per level, and each rewritten node goes to three peers and stays for the retention period.
Smaller nodes make edits cheaper, and cold lookups take more round trips. With 500,000 entries:

| Maximum node size | Cached lookup | One edit |
|---|---|---|
| 4 KiB | 2.7-3.1 µs | 60-75 µs |
| **8 KiB** | 2.3-2.9 µs | 82-111 µs |
| 32 KiB | 2.1-2.3 µs | 157-239 µs |

8 KiB is kept. It holds about 220 frame names, so a typical directory is only its root block and a cold lookup is one
fetch. 4 KiB would save about 25 µs per edit of a huge directory, which is small beside the syncs that follow.

## Hash library

| Block | `lukechampine.com/blake3` | `github.com/zeebo/blake3` |
|---|---|---|
| 256 B | 0.58-0.62 µs | 0.66-0.70 µs |
| 4 KiB | 2.6-2.9 µs | 4.2-4.5 µs |
| 16 KiB | 2.9-3.2 µs | 7.8-9.2 µs |
| 256 KiB | 74-89 µs | 85-120 µs |
| Sequential write in 128 KiB calls, 8 cores | 1.4-1.5 GB/s | 1.2-2.3 GB/s |

The first is kept, because 70% of the files in a shot are under 16 KiB. The sequential figures are too noisy to rank
the two. A file editor writes 1.0-1.4 GB/s on one core and only 1.2-2.0 GB/s on eight, against 4 GB/s per core for
the hash alone. Each block is a new 256 KiB allocation, and the benchmark's heap is tiny, so
garbage collection is the likely cause. A test of that was inconclusive: 0.2, 2.3 and 5.0 GB/s with `GOGC=4000`,
against 1.9-2.1 GB/s with the default.

## What the tests catch

Three bugs were planted. The model tests caught a partial write that skipped reading its block, and a merge of inner
directory nodes without rebalancing. In 100 cases they missed `CopyRange` sharing a short block over the bytes that
follow the range, which now has its own test. 3,000 model cases and 500,000 fuzz inputs found no bug in the real code.

## Data blocks that look like roots

Data blocks first had no header at all. A review found that a user could then save a file whose data block is a valid
root with mode 0444 and a reference to another user's block, and read that block through the forged version ID. A
header on every data block would cost a copy or an unaligned buffer per block. Instead only data that starts with
`PML` gets a header, which is one block in 16 million for random data.
