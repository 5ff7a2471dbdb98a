# Garbage collection: a held cut, and marks sent to the holders

## Problem

Equal blocks are stored once and versions share subtrees, so a block is garbage only if no retained version contains it.
The studio has 20 million current versions, 108 million more per peak hour, and an estimated 400 million blocks, on
workstations that leave at any time. Reference counts would put a distributed update on every save, and one lost or
repeated update would leak or lose data. So: mark and sweep, with epoch stamps for the blocks of saves in progress.

## The first safety argument had a hole

The first contract was: advance the epoch at commit I, and mark every version that was retained at I *and still is*. A
restore after I shares the blocks of an old version V without stamping them. If V expires, or its snapshot is deleted,
before the scan reaches it, nothing marks those blocks. Restoring from a snapshot and then deleting it is an ordinary
thing to do. `TestRestoreFromSnapshotThatIsDeletedDuringMark` reproduces the loss when the fix is removed.

| Fix | Verdict |
|---|---|
| Restamp every block on a restore | Makes a restore proportional to the data |
| A second pass over the versions committed meanwhile | Right only if the mark is shorter than the retention period |
| Hold history for a fixed time after each epoch change | A guessed limit on the mark's duration, and no use to `fsck` |
| Hold history while the coordinator's lease record exists | Chosen. One record elects the coordinator and stops pruning, and a final compare-and-swap proves that it never lapsed |

Pins of open files change too often to hold, so the coordinator reads them all in one linearizable request.

A second gap was liveness. With one epoch per cycle, running `pumalo gc` twice would delete the blocks of any upload in
progress. Epochs now have a minimum duration, and each peer reports its oldest open upload.

Not fixed: the ring does not validate pinned versions. A peer that was suspended for longer than the retention period
can pin a version that is already swept, and cycles fail until the pin ends. A marker cannot tell that from three
holders being switched off, where sweeping would lose data.

## How marks reach the holders

Only the last option was built. The others were rejected on these estimates, for 400 million blocks on 600 peers.

| Option | Cost | Verdict |
|---|---|---|
| One Bloom filter, merged by the coordinator and sent to all | 500 MB per peer at 10 bits per block | Too large |
| One filter per bucket, merged at the bucket's root | Each marker sends each bucket a filter, or the roots forward the marks | A second hop and a second kind of failure |
| 8-byte fingerprints, sent directly to the peers that subscribe to the bucket | 16 MB per peer | Chosen |

Each subscription has a random session number that exists only in the holder's memory. A holder that restarts has lost
marks, does not know the session, and cannot sweep. A marker that cannot reach a holder reports it, and only that holder
skips the sweep. The schedule costs an idle peer one lookup in its own routing table every 5 s, and no message.

## Measurements

One 32-core AMD EPYC VM, shared with other work (load average 60-160). Real processes with 5 ring members, and 64-byte
files from `pumalo import`.

| Tree | Peers | `pumalo gc`, three runs | `pumalo fsck`, one run |
|---|---|---|---|
| 500,000 files | 100 | 1.6, 1.5, 1.6 s | 10 s; the peer's peak memory rose from 153 to 184 MiB |
| 1 million files | 16 | 1.5, 3.3, 2.2 s | 20 s |
| 3 million files | 16 | 3.5, 3.7, 3.9 s | 56 s |

With 3 million files, the peers that did not import peaked at 253-280 MiB, and a cycle that deleted 150,990 copies took
2.8 s. The walk alone, without network or disk (`go test ./internal/retention -run - -bench . -benchtime 128000000x`),
covers 128 million versions in 174 s with a peak heap of 162 MiB, against 95 MiB for one million. A whole cycle at that
scale was not run. Its main cost would be fetching root blocks with their inline content: at 5 KB each, 640 GB per cycle.
Decoding roots at their holders would remove that, and was not built.

Overwriting for 5 minutes under a 2 s retention (480,055 saves; `go test ./test/storage -run Steady -v
-overwrite-duration 5m`), mean disk use in MiB:

| Minute | 1 | 2 | 3 | 4 | 5 | Largest sample |
|---|---|---|---|---|---|---|
| 4 peers | 87.5 | 87.3 | 84.7 | 85.6 | 83.1 | 119.5 |
| 3 ring members | 3.8 | 3.8 | 3.8 | 3.8 | 3.7 | 6.7 |

## Wrong guesses

- The scheduler took the time of the last commit for the present. On an idle ring that is seconds old, so a 10 s interval
  became 15 s. It now adds the time elapsed since it saw that commit.
- The minimum duration of an epoch was equal to the cycle interval. The epoch starts just after its cycle does, so only
  every second cycle advanced it. The minimum is now half the interval.
- The first test of slow uploads passed with their protection removed: it checked only the finished save. It now checks
  the stores while the upload is open.
- The kept mark was assumed to stay true, because the epoch only rises. Restoring one backup twice lowers it, so new blocks
  were stamped below the mark's limit, and repair and draining would have skipped them. A rehearsal of the manual showed the
  same commit index after both restores. On four real peers, a drain of 9 MiB after the second restore then did not finish
  within a minute, in two runs of two. A gap that grows with the backup's age was rejected, because it depends on the clock
  and differs between the initial members. The mark now records the ring's ID, and the drain finishes.

## Planted bugs

Each of these was planted once, and failed a test in `internal/gc`: the ring ignores the hold; no final renewal; a
holder that missed marks sweeps; open uploads are ignored; repair ignores the last mark; a missing root is skipped.
