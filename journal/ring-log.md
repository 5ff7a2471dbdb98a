# The ring's log and commit pipeline

## Problem

The ring must commit 150,000 swaps a second, while a single save waits for as little as possible.

## Roofline

| Resource | Cost | At 150,000/s |
|---|---|---|
| Log bytes | 84 for a swap | 13 MB/s on each member; 50 MB/s out of the leader |
| Syncs | One for each entry on each member | Not a limit once hundreds of swaps share an entry |
| Applying | One goroutine; about 2 µs a swap in a profile | 30% of that goroutine |
| One commit | Two round trips and one sync | About 0.6 ms, from a 0.22 ms read and a 0.16 ms sync |

A single commit measures 1.0 to 1.25 ms. Five members sync one virtual disk at the same moment, and the commit passes
through the appender, the applier and the request's goroutine. The share of each was not measured.

## Design

- There is no Raft goroutine. Whoever has an input steps the library under a mutex and sends the resulting messages.
- The log is its own segment files rather than Pebble rows, so it shares no write stall with compactions. All retained
  entries are also in memory, so the library never reads the disk under the mutex.
- Retries are recognized by batch, not by transaction. A session stores a first index and the refusals for each batch.
- A follower that is behind the log pulls a Pebble checkpoint and reopens itself. The leader only makes hard links, and a
  backup is the same download.

## Each choice by itself

`pumalo bench ring --duration 2s`, 200,000 identities, 16 clients, 2,048 callers. Five members and the load generator shared
one otherwise idle 32-core VM. Each row changes one constant; there were three interleaved runs.

| Variant | Thousand commits/s | The leader's CPU per commit, µs |
|---|---|---|
| Chosen: 2 batches in flight for a client, 2 uncommitted entries | 211, 181, 211 | 10.8, 10.9, 10.5 |
| No batching in the client (`maxActiveBatches` 4000) | 65, 107, 83 | 69, 67, 69 |
| 1 batch in flight | 204, 272, 215 | 9.8, 8.2, 9.5 |
| 1 uncommitted entry (`maxUncommittedProposals`) | 150, 226, 231 | 10.8, 9.5, 9.2 |
| 16 uncommitted entries | 194, 298, 274 | 12.2, 10.9, 11.6 |

Only batching in the client is clearly outside the noise. Deeper pipelining was expected to matter more. Both limits stay
at 2, because with 1 a second concurrent save waits for the whole first commit, and with 16 light clients make many
small entries.

| One caller's commit, ms | Median | p99 |
|---|---|---|
| 128 KiB of zeros written ahead, so that a sync changes no file metadata | 1.04, 1.21, 1.25 | 2.03, 2.14, 2.60 |
| Plain appends | 1.36, 1.53, 1.29 | 2.84, 3.53, 2.78 |

Reads, which do not touch the disk, were also 13 to 36% slower in the second row's runs, so this gain is not established.

## Replay after a failed sync

Replay synced a segment and then read it. After a failed `fdatasync`, Linux keeps the unwritten pages and marks them clean,
so the second sync succeeds and the read returns entries that no disk has. ext4 on a loop device whose image cannot grow
reproduces it, for the block store's scan too. Both now evict the file with `POSIX_FADV_DONTNEED` between the sync and the read.

I expected the lost range to read as zeros. On Linux 7.3 it does only without extents and delayed allocation; by default it
reads as `EIO`. The node then refuses to start, with that error, and keeps its data: an I/O error proves no damage.

`isDamage` took every error without an errno for damage. Damaging each file of a state in about 45 ways showed which errors
Pebble leaves unmarked: a table of the wrong size, a changed name in `OPTIONS`, and a missing format marker. `markDamage` lists them.
