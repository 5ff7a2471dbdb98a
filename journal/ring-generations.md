# History in generations

## Problem

The ring held 150,000 commits/s for ten minutes, but with a p99 of 3.5 s against a target of 50 ms
([ring-state.md](ring-state.md)). Pacing the pruning had been a guess, and was not measured.

## Finding the cause

    pumalo bench ring --identities 20000000 --duration 200s --retention 80s --rate 150000 --callers 8192 --phases commits

Five members and the load generator had 12 cores of a 32-core virtual machine. Other work shared its one disk, which has
ext4 with `discard`, and wrote about 45 MiB/s. The disk's counters and one member's metrics were sampled every second. No run
had a wrong answer.

| Variant | p50/p99, ms | Written, MiB/s | Discarded, MiB/s | Mean log sync, ms | Idle cores |
|---|---|---|---|---|---|
| Sorted by identity (ee9d0c1) | 216/13392, 28/196, 31/356 | 503, 561, 560 | 474, 470, 482 | 4.8, 1.8, 2.3 | 1.3, 1.8, 1.7 |
| The same on tmpfs | 14/105 | | | 0.05 | 1.3 |
| Generations, not paced | 9.8/47 | 272 | 167 | 1.1 | 3.4 |
| Generations, paced (chosen) | 13/66, 7.7/41, 8.3/45, 7.4/1845 | 266, 291, 284, 285 | 152, 172, 175, 168 | 1.3, 0.9, 1.1, 0.9 | 2.4, 3.4, 3.4, 3.4 |

The first and last variants alternated. The first run of each shared its cores with other work, and the old layout then reached
only 139,500/s. In the run with 1845 ms, syncs took up to a second each for three seconds while the disk was nearly idle; the
cause is unknown.

The cause was compaction, in two ways:

- **Disk.** Syncs were slowest in the seconds with the most writes and discards. A discard took 0.5 ms for each MiB, so a
  compacted byte costs again when its file is removed. Syncs of 25-50 ms are enough: each caller starts a commit every 55 ms,
  so once commits take longer the backlog grows to seconds, without any single long stall.
- **Processor.** On tmpfs the p99 was still twice the target. The old layout took 1.7 more cores.

The guess that Pebble stopped writes did not fit: commits slowed down for long periods rather than stopping.

Rows expire by time, but were sorted by identity. So every compaction merged new rows into all old ones, and pruning added a
tombstone for each row, which was compacted in turn.

## Options

| Option | Outcome |
|---|---|
| Only pace the compactions | Not built: the mean rate was already too high |
| Keep the layout, and prune by rewriting key ranges | Not built: each sweep would rewrite all retained history |
| One file for each flush, never merged | Not built: an hour of history is 200 files, which every scan must merge |
| Prefix each row with a generation of 4 million rows | Chosen |

A row is flushed once and compacted at most once more, within its generation. Pruning moves the rows that are still current or
pinned into the base, and drops the expired generations as whole files. The base has the old layout, so an old state opens
unchanged.

A past read would have to search each generation. So a row also names the index of the row that it replaced, for 8 bytes, and
a read visits only the generations that hold its identity. A busy identity is found at once in the generation of the index.

The roofline is 84 bytes of log and twice 76 of state for each commit. A sweep adds up to 16 MiB/s, or 110 bytes, when the
retention is as short as here. That makes 346, and the disk counted 377 in the ten-minute run below.

## What failed

- **Generations alone gained almost nothing**: 345-433 MiB/s before any pruning. Each flush made a file that reached from the
  generation to the metadata and time rows, and so overlapped every later generation; and Pebble rewrote rows between its
  middle levels. Ending files at generation boundaries and removing the middle levels, together, gave 150-235 MiB/s.
- **`IngestAndExcise` is not atomic for a new iterator.** One that opens during the call can see neither the old rows nor the
  new. `TestReadsSeeTheBaseWhileItIsReplaced` got a wrong answer within 0.1 s. Opening a view now waits for the call.
- **The gain of pacing is not established**: 47 ms without it, in one run, against 41 and 45. It stays because it bounds the
  burst when gigabytes expire at once. It limits bulk loads to about 800,000 swaps/s, by calculation.
- **`/proc/PID/io` overstates the writes**: 527 bytes for each commit where the disk counted 377. The earlier 914 bytes and
  690 MB/s came from it.

## What it costs

A stored row grew from 69 to 72-76 bytes, and stays up to 1/16 of the retention longer. Each sweep rewrites the base, which is
1.4 GB and about 90 s with 20 million identities. With 100 million rows on tmpfs and busy cores
(`go test ./internal/ring/state -bench History -benchtime 100000000x`, one run), a past read took 563 µs and a restart 10 s.
The old layout took 448 µs with 30 million rows.

## Results

One run each, with 20 million identities and 8,192 callers. `--history 88000000` makes 108 million rows before the phases
`restart,catch-up,commits`; the retention lets the oldest expire during the last phase. Latencies are p50/p99/maximum in ms.

| | 150,000/s for 10 minutes | 108 million rows, 150,000/s | 108 million rows, 30,000/s |
|---|---|---|---|
| Machine | Idle, 32 cores | Idle, 32 cores | 12 cores, shared disk |
| `--duration`, `--retention` | 10m, 4m | 170s, 270s | 200s, 6m |
| Commits, through pruning | 5.9/24/625 | 6.3/24/72 | 3.2/16/77 |
| Restart of a member | 7.5 s | 26 s | 21 s |
| Commits meanwhile | 7.3/25/41 | 7.8/828/1171 | 11/45/102 |
| Catch-up of an emptied member | | 43 s | 64 s |
| Commits meanwhile | | 6.7/514/1146 | 6.1/32/85 |
| A member's peak memory; disk | 3.5 GiB; 5.2 GiB | 4.4 GiB; 11.3 GiB | 3.6 GiB; 8.2 GiB |

The benchmark now empties the member's directory before it starts that phase's load. Removing 8 GB occupies the disk that the
other members share, which a replaced machine would not do.

## What is left

At 150,000/s with 108 million rows, commits fall up to 1.2 s behind while a member returns. The cause is not isolated. The
returning member loads its state on every core and writes to the same disk as the others, and both phases follow the bulk load
at once. A run that confined it to three cores was spoiled by the host, which took up to 2.7 of the 12 cores.

Two guesses were tested by pausing a follower for 13-16 s at that rate, with 200,000 identities. Neither was kept:

| Change | Slowest commit with it, ms | Without |
|---|---|---|
| Hand the sending of Raft messages to a new goroutine, so that the applier cannot be kept sending | 216 | 122 |
| Pace the removal of log segments, of which a catch-up releases many at once | 196, 109, 140 | 178, 158, 117 |

The log is in memory, so it keeps only 256 MiB for an absent member: about 20 s at 150,000/s. A slower restart then downloads
the whole state, as the member on three cores probably did in its 133 s. A download and its loading must in turn end within
1.5 GiB of log, about two minutes at that rate, or the member downloads again.

## The change feed in level 0

With the feed, 10 minutes at 150,000 commits a second wrote 671 bytes for each instead of 377, although a row of the feed has about 40. Its files cover new keys only, so Pebble never selects them, and they stay in level 0.
From 500 files there it compacts that level continuously, and selects the newest generation each time.

`BenchmarkHistory` with 6 million swaps, and with memtables, files and generations a sixteenth of their size, stands for 96 million. One run each, in scratch builds:

| | Bytes written for a swap | Files in level 0 at the end |
|---|---|---|
| No feed | 133 | 496 |
| The feed | 225 | 959 |
| And a manual compaction of its old files | 230 | 521 |
| And of the old generations too | 265 | 349 |
| The feed, with no limit on the files in level 0 | 167 | 1,290 |
| And the manual compaction of its files | 208 | 694 |

Nothing was changed. Only the missing limit gains, and with it level 0 would have about 70,000 files after 48 hours at 30,000 commits a second. The feed's files would have to be ingested into the last level, or kept outside the database.
