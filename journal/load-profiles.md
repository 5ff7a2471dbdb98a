# Load profiles

A cold load asks for one name after another, so each miss costs a round trip. A profile lets a peer ask for all of them at once.

Unless stated, figures are from 32 four-core virtual machines and five for the ring, 2.2 ms apart, in ms:

    pumalo bench shot-load --shots 8 --large-shot-files 0 --rate 3 --save-rate 20 --duration 20s --publish-interval 7s --max-file-size 32MiB

A run has 154 loads: 49 cold, 7 warm and 96 just published.

## The timeline

A build that logged every FUSE request, call and dial gave these for a load of 300 files:

| | Before slices and profiles | With an established profile | First reader of a new shot |
|---|---|---|---|
| FUSE requests in sequence | 2,700 | 2,400 | 2,400 |
| Their handlers | 55 | 35-60 | 35-60 |
| Waking caller and reader | 100-340 | 130-250; 850 on the slowest machine | The same |
| Lookups that wait | 3-17, 15-110 ms | 2-6, 10-30 ms | 6-10, 30-70 ms |
| READs that wait | 11-39, 50-290 ms | 1-5, 5-40 ms | 12-36, 50-180 ms |
| Fetched | 5-14 MB | 4-8 MB | 4-10 MB |
| Dials | None | None | None |

A READ that waits takes 5-10 ms, and is mostly a sparse range of a large file, which no neighbor predicts.

**Wrong guess:** I expected the network to be the tail. With a profile it is 20-40 ms of a load. The p99 is whichever machine's
host wakes a halted core most slowly, times 2,400 requests. [fuse-round-trip.md](fuse-round-trip.md) and
[task-views.md](task-views.md) deal with that.

## The roofline

| Part | ms |
|---|---|
| The profile, pointers, roots and ranges: four round trips, one of them routed | 12 |
| 5 MB at 100-200 MB/s | 25-50 |
| 2,400 FUSE requests on one core, at 29 us | 70 |

The last overlaps the second, so the ordinary mount's limit is about 85 ms, and that of a filled view about 60.

## Decisions

| Question | Choice | Rejected |
|---|---|---|
| Key | The directory's path | Its identity, which a publish replaces |
| Which directory | The deepest with three quarters of a process's last 48 files | A marker that users must set |
| Where | Memory of two overlay roots, the second asked after 25 ms | The ring, or a block: each task would cost a commit |
| Tasks that differ | Votes: an item is offered at a score of 2 of 4 | The last task's list, a fifth of which can be wrong for the next; the union, which only grows |
| A wrong profile | A window of 512 roots and 16 MiB, which only hits move | No bound |
| A shot without a finished task | The task furthest ahead shares its accesses | Waiting for its end, when all readers of a publish have ended too |

The rejected options were not built. Profiles carry identities as well as names, so that all roots load in one round trip. The
names are then resolved, and a file whose identity has changed is loaded again.

## Each gain

Medians of each run, with a switch for each mechanism in one build (27c1707). The p99 was 800-2,100 in all of them.

| | Cold | Just published |
|---|---|---|
| Slices, no profiles | 466, 447, 419 | 441, 361, 390 |
| With profiles | 268, 306 | 381, 392 |
| With live sharing too | 373, 292, 297 | 326, 337, 413 |
| And the data of the next two directories, once two were entered in order | 309, 303, 295 | 345, 361, 356 |
| That, and whole files up to 1 MiB instead of the first block | 342, 285 | 400, 331 |

Profiles take a third off a cold load. Live sharing takes about 8% off a just-published one, which is close to the noise: the
first reader cannot gain, and the others are bound by FUSE. The last two rows gained nothing, and were never committed.
