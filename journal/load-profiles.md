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

## A second timeline: the profile was in the way

A trace of every wait in 192 just-published loads (`--publish-interval 2s --duration 12s`) showed some machines waiting at each
directory of the shot, although the subtree prefetch of [prefetch.md](prefetch.md) should have covered all of them. A predicted
name turned that prefetch off. Tasks that polled for the shot had shared its name while it was missing, so it was predicted.
A name now counts only if a finished task found the same identity there.

| Medians of a just-published load | Lookups that wait | READs that wait |
|---|---|---|
| Before, four runs | 14-18, for 65-111 ms | 18-23, for 81-102 ms |
| After, on other machines (ee657da) | 9, for 35 ms | 13, for 69 ms |

**A wrong guess:** I first blamed the prefetch budget, and then a mark that the staging directory left on its identity. Removing that mark
only started 40 goroutines for each load. The load's total hardly moved with the fix, because the second set of hosts was slower at
everything else: 200 of its 337 ms were FUSE requests. `/proc/stat` explains the p99. Its machine had up to 26 s of steal in 34 s
of work, and most others under 3 s.

These were switches in one build, before that fix unless marked. None was kept. Runs without a change took 333-388 ms.

| Median of 192 just-published loads, ms | |
|---|---|
| Requests of at most 96 KiB, so that the first file does not wait for a whole batch | 388 |
| First blocks of the whole subtree at once, and 32 KiB of a large file | 371, 344; after the fix 326 and 321 against 331 and 340 |
| Both | 417, 311, 356 |
| No upstream for a read that a task waits for; none at all | 416; 406 |
| No upstreams and no relays; the same with the subtree's first blocks | 373; 316, 323 |
| That last one without live sharing | 397 |

The first readers' roofline is higher than that of a profile. About ten files of a shot are larger than a block, and each has three ranges
that nothing predicts: 30 round trips, or 75 ms. With the library's directories and 150 ms of FUSE requests on cold memory, it is 250-300 ms.

## Wrong profiles

`--rate 6 --duration 10s --publish-interval 5s`; p50/p99 of all loads. The wrong profile comes from moving the tree aside and creating other
files under the same paths, with another seed. The control has that seed and new paths.

| | Wrong profile | Control |
|---|---|---|
| ee657da | 633/1248, 529/1193, 612/1566 | 307/595, 290/881, 313/628 |
| Ranges only after the names are resolved, and only headers for a file of another size (f13412e) | 534/1638, 493/964 | 281/611, 267/634 |
| A name with another identity is not predicted, and gets the usual first block (7d73257) | 407/1027, 336/663, 387/740 | 288/632, 327/622, 337/1007 |

**A wrong guess:** that the wasted bytes were the cost. Most of it was again the prefetching that a predicted name turned off.

Four peers that ran `find | head` over the shots gave their parent a profile, and the others' cold median rose from about 310 to 500 ms. So a profile gets a
sixteenth of its window until the task uses a name in one of its first directories. Counting four hits instead cost a right
profile a round trip and a half, and stalled a view, whose filler hides hits.

With `--vary-tasks`, ee657da was no faster than afa10f0, whose whole blocks cover other ranges too: 654, 677 and 659 ms against 708, 654 and 680. After two
unpredicted reads, the profile's files of up to 1 MiB are now loaded whole. That gave 587 and 574 against 642 and 559, and warm loads went from 469-618 to 306-358.
On other machines it took 673, 626 and 670 against 717, 720 and 688, so the gain is small. The smaller first window was not timed by itself.

The ranges no longer wait for the names: that delayed a right profile past its test's bound of 20 round trips. The figures for wrong profiles predate this.
That was a wrong guess: the smaller first window of f13412e was the delay, and is removed too. A scan's profile therefore still slows cold loads.
