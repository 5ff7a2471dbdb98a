# The archive's layout: stripes within a block, and an index on disk

## Problem

With three copies, the studio's churn loses all holders of some bucket every 34 hours, and 30 of 100 peers failing
together made nearly every large file unreadable. The archive must survive both, within five times the data in all. Three
of the five are the whole copies, so it has 2.0, overhead included.

The studio has 40 TB in 160 million data blocks of 256 KiB on 600 peers. The loss figures below are from the project's
durability model; the others are calculated unless they name a command. Only the chosen layout was built.

## Within a block, or across blocks

| | Stripes within a block, 32 of 60 | The same, 16 of 32 | Parity across 16 blocks, +8 |
|---|---|---|---|
| Stored, with the copies | 4.90 | 5.01 | 3.5, because the whole copies are the data shards |
| Records on a peer | 16 million | 8.5 million | 130,000, and a stripe map of 160 million hashes somewhere |
| Bytes read to reconstruct one block | 256 KiB, from 32 peers | 256 KiB, from 16 | 4 MiB, from 16 |
| Repair of a lost holder | From a whole copy, with no read over the network | The same | Reads 16 blocks for each parity block |
| Repair traffic, with the copies' | 3.5% of a link | 3.5% | 4.2% |
| Mean years to a lost archived bucket | Longer, with 21 spare at repair | 1e12, repaired at 8 missing | 2e9 |
| Killing 30 of 100 peers breaks one of 32 groups | 5e-6 | 2.4% | Not calculated |
| Collecting a block | Remove its fragments | The same | Encode the 15 survivors again first, racing with their own collection |
| A new block waits for | Its encoder's next round | The same | 15 others from other buckets |

Parity across blocks wins on space by a wide margin. It lost on collection: a studio replaces most files within days, so
nearly every stripe would be encoded again, and a purge would have to rewrite parity that covers other people's blocks.
Each of those steps can lose data if it races; removing a fragment cannot, because it depends on one block's stamp. Its
stripe map is also metadata that must itself survive without the ring.

The width follows from the trial. A group of 60 among 100 peers loses a block only if 29 of the 30 killed are in it. At 32
of 60 the rate is also below 2, which leaves room for the headers.

Small blocks use the same slots at a lower rate, so every slot has every block and one digest describes all of them.
Twelve whole copies would fail in 1.2e-4 of the sets with half of the peers off; 12 of 60 cannot fail among 100 peers, and
takes 5 times the block. The first choice, 8 of 60 and plain repetition in clusters under 12, was more than the target
needs: 40,000 files of 4 KiB took 1,340 MiB of fragments on 8 peers, beside 489 MiB of copies.

## The index

The price of this layout is 16 million records on each peer.

| Option | Memory | Verdict |
|---|---|---|
| Fragments as records of the block store | 1 GiB, at 64 bytes each | Too large |
| Packs of fragments in the block store | Small | A lookup needs a manifest for each bucket, and a round adds only about 7 blocks to one, so packs must be merged |
| A file for each bucket | None | 250,000 files on a local cluster of 100 peers, and a sync for each |
| Pebble | Up to 27 MiB | An idle instance takes 0.4% of a core, of the 0.5% allowed, and a failed write ends the process |
| One log, each segment ending with its own sorted index | 4.3 MB, measured | Chosen. No index is ever merged; a lookup reads one page of every segment |

`go test ./internal/archive/fragmentstore -run MemoryPer -v -scale-fragments 16000000`, on a machine at a load average of
90, with a warm page cache and one run each:

| Version | Opening | One lookup |
|---|---|---|
| First | 6.7 s | 3.8 ms |
| Decoding only the matching entries, accounting runs of a set at once, and four readers | 1.9 s | 2.4 ms |

A lookup that slow is acceptable only because nothing frequent makes one. An addition names the digest that it expects, so
the holder needs no lookup to avoid duplicates, and a round lists each bucket at one holder for each distinct digest, not
at all 60. On a rotating disk a cold lookup would take seconds; a Bloom filter for each segment would fix that for 16 MB,
and was not built.

## One comparison for everything

The first sketch had a queue of new blocks, a repair loop, a sweep on the fragment holders and a restore. Marks for the
holders alone would have been 77 GB a cycle, 20 times those for the copies. All four are now the same comparison of a bucket
with its sets, by a peer that has the whole copy and its mark.

The stamp is part of the digest. Without it, a block that is swept and saved again before its fragments are removed looks
archived, while the old mark still condemns its fragments; they are then removed just when its copies are lost.
`TestBlockSavedAgainAfterItsSweepSurvivesTheLossOfItsCopies` fails that way. The cost is that a block which is saved again
in a later epoch is encoded again.

A reader asks all 60 holders at once and decodes at the 32nd answer. That fetches 1.9 times the block, and needs no hedging.

## Cost

`go test ./internal/archive/fragment -bench . -cpu 1`, three runs: a 256 KiB block is encoded in 0.33-0.43 ms and decoded
in 0.28-0.31 ms. Hashing the fragments is half of the encoding, at 2.8 us each; SHA-256 took 5.7 us.

CPU seconds of all peers of a local cluster, one run each, to import data and then to archive it after a restart. The
second figure includes polling `status`, and on 64 peers about 4,000 TLS handshakes. Small blocks had the first, wider code.

| | Import | Archive | Of one core, for each peer |
|---|---|---|---|
| 600 MiB, 8 peers | 12.7 | 14.7 in 28 s | 7% |
| 40,000 files of 4 KiB, 8 peers | 7.2 | 17.1 in 28 s | 8% |
| 600 MiB, 64 peers | 20.3 | 45.7 in 16 s | 4% |
| 40,000 files of 4 KiB, 64 peers | 33.5 | 70.3 in 20 s | 5% |

So archiving a byte costs more CPU than storing it, and only the pace keeps it from the foreground.

## Planted bugs

Sixteen were planted, one at a time. Twelve failed a test at once. Four survived, and each got a test: old fragments removed
before their successors exist, a holder that gives up its own slot's fragments on request, a collection that ignores
fragments without a block, and an encoder that does not adopt a newer stamp.

## 33 of 60

The first count left out history and headers. With both, the studio took 5.02 times its data.

| Option | Stored | Price |
|---|---|---|
| 15 of 60 for small blocks | 5.00 | Not enough |
| 20 of 60 for small blocks | 4.97 | Half of 600 peers off hides some directory in 7% of the cases |
| 33 of 60 for data blocks, chosen | 4.97 | Killing 30 of 100 peers breaks a group in 9e-5 of the trials, not 5e-6; killing 180 of 600, in 9% and not 4% |

All three are calculated. `TestStudioMeetsTargets` now counts every header.
