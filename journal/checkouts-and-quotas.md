# Checkouts and quotas

Two artists could not reserve a scene, and one script could fill the cluster for 48 hours without a trace. Both features must
decide at every commit, and neither may add a round trip to a save or anything to a read.

## Where a checkout is stored

Only the last option was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| An attribute of the file's version | The save's own compare-and-swap enforces it for free, but a save by rename replaces the file |
| An attribute of the directory | A directory's checkout makes every ancestor a condition of every save, so a busy ancestor would refuse saves below it |
| One record for each path, checked by each transaction | A save in place knows its identity and not its path, and needs one check for each ancestor |
| **One table, cached by each peer, with one head record that every transaction checks** | One record check and no round trip. A change of the table costs each saving peer one refused commit and two reads |

The head lists its last 64 changed keys, so 600 peers do not each read 1,000 records after each checkout. After a refused
commit the recorded effects are judged again, and the same transaction is sent. Building it again would let frequent
checkouts starve a large publish.

A peer maps directories to the table's paths from the root down, and caches that. The cache needs no expiry, because a move that
changes what applies to a directory rewrites the head. Rewriting it for every move of a directory would have been simpler, but
publishes by rename would then refuse a commit on every peer.

Files with several names have [their own entry](file-locations.md).

`TestRefusalsAgreeWithAModelOfPaths` compares 10,000 random changes through three peers with a model that knows only path strings. It was once
cut to 6,000 when it gained hard links. At its full length it found that an unrecorded link which moved into nested checkouts was listed only in one of them,
and lost its protection at that one's check-in.

## Refusing at open

An open commits nothing, so nothing corrects an outdated table, and `bash` ignores the error of `close`. A multicast from
`checkout` would wait for paused peers. Instead a table decides opens for 250 ms after its last confirmation, by a commit or a
read, and the command waits that long. A peer that saves steadily pays nothing, and an idle one pays one ring read at its first open
for writing.

Blender writes `x.blend@` and rotates `x.blend1` before it touches `x.blend`. Refusing only the last rename would leave the second
artist's temporary file in the holder's way, so a checkout covers those names. No errno can carry the holder's name, hence the add-on.

## Accounting

| Option | Verdict |
|---|---|
| Sizes in each directory's version | Every save would rewrite all of its ancestors |
| One peer follows the ring's log | It would fetch 30,000 root blocks a second, and the ring has no such feed |
| **Writers report deltas to one accountant, and a periodic count corrects it** | The writer has both versions at hand. A crash loses half a second of deltas until the next count |

Deltas and the count both only add, so reports apply to a count that is still running, by their commit index.
`TestReportsAddUpToACount` checks that the two agree to the byte. The count is also what releases expired history, which needs no
per-hour buckets.

The accountant rewrites a quota's record only when usage has changed by a quarter of what remains, so rewrites are rare except near the limit.

| A loop of 1 MiB saves under a quota of 20 MiB, one run each | Saved |
|---|---|
| A peer forgets its own recent saves when a newer record arrives | 26 MiB |
| It keeps those that the record's growth does not explain | 19 MiB, which is all that fits |

With four writing peers on the simulated clock, the last save came 0.5 s after the limit, and 3.5 s when the accountant was killed just before.

Two ways around a quota needed rules of their own. An endless write never commits, so writes are checked too, which also bounds
[the bytes that its conflict keeps](bugs/quota-drops-refused-bytes.md). And a loop that ignores the error would upload
what remains of the quota on each turn, so it is refused at once after eight.

## While the accountant is away

Only the accountant wrote a quota's record, and a peer forgot its own saves after 5 s. So while the accountant was paused, counting or unreachable,
each peer could fill the free space again every 5 s.

| Option | Verdict |
|---|---|
| Refuse saves without an accountant | Not built. One workstation's failure would stop every render under a quota, for as long as a count takes |
| Lease each peer a share of the free space | Not built. A killed peer's share must expire, and then its unreported use is unknown again |
| Add every save to the record | Not built. All saves of the cluster would conflict on the head |
| **A transaction adds its peer's growth once that exceeds 1/128 of the free space** | The head orders these *charges*, so they are exact. Filling a quota takes about 128 ln(limit / file size) of them, each a refused commit on every saving peer. That cost was not timed |

The record lists its charges by commit index, and a report says which it completes. So the accountant's figure plus the charges that it lacks is right in any
order of arrival. A charge that stays unreported for 3 s starts a count, which also finds what a killed peer saved.

Two more holes remained, with six writers on three mounts and a limit of 64 files:

- Up to 66 files were saved. The batcher of a busy directory commits a directory's move and completes its charge, before the peer that filled the directory has
  reported the files. The move's report now carries the measured size, and the ledger adds what it lacks of that. All nine faults then ended at exactly 64.
- By reading: an accountant that had lost its lease still answered, with a ledger that lacked the charges which its successor had removed. It now answers
  only within its lease, and ends instead of acquiring a new one.

A restore asked the accountant about 16 files, and assumed that the rest were in the quota's history. Files that had been moved out were then restored against
another file's history, up to twice the limit. Asking about each would take a round trip for each of 25,000, so it asks once for each 1/128 of the limit.

Left as they are: only root renames a directory above a quota, because `mv show old; mkdir -p show/out` would otherwise escape it. And a peer that dies between
a checkout's commit and its second scan can leave a racing link in two checkouts. Both users are then refused, whereas choosing by the recorded times could let
the unacknowledged one win.

## Refused appends, and a path that moves during its checkout

A check with recorded clients found both. An append is buffered for a second, and a buffer that a checkout or quota refused was retried until its
descriptor closed. Meanwhile every call that commits the buffer first got that refusal, also reads and the holder's saves. After the check-in it committed.

| Option | Verdict |
|---|---|
| Keep the buffer, and hide its error from readers | Only on a full cluster. Under a quota it would block the truncation or rotation of a runaway log |
| **Fail the buffer, as for a stale save** | It is listed in `conflicts`. The cost: that descriptor stays failed after the quota is raised |

A checkout resolved its paths only before its commit, which does not depend on them. In 3 of about 270 contended checkouts another user's rename came in between, and both
succeeded. The paths are now resolved again after the commit, and the checkout is undone if one is gone.

## Cost

With 1,000 checkouts and 100 quotas the median save rate changed by +0.8%, the create rate by -0.9% and the median shot load by -0.8%, all inside
the range of the runs without them ([figures](#saves-and-loads-under-checkouts-and-quotas)). The slowest load varies by 25% between runs, so those
runs cannot resolve 3% in the tail. In a profile of a saving peer, admission took 1.7% of its CPU. Half of that was a map of growth by quota, now a slice.

Both sides of that comparison check the head record. What that check costs a cluster that uses neither feature was not timed by itself. It was
about 1% of a ring member's CPU in the same profile.

## Saves and loads under checkouts and quotas

`TMPDIR=/dev/shm tools/time-with-policies PUMALO with|without 6` on one machine with 32 cores: 8 mounts, with 1,000 checkouts and 100 quotas,
of which two cover every save. Medians and ranges of four alternating runs. The stores are in memory, so that CPU cost shows.

| | Without | With |
|---|---|---|
| Saves/s | 15,390 (12,918-16,223) | 15,510 (14,840-15,899) |
| Creates/s | 8,706 (7,147-8,803) | 8,629 (8,440-8,687) |
| Shot load at 15/s, median ms | 221 (194-230) | 219 (200-227) |
| The slowest of its 84 loads, ms | 475 (327-557) | 442 (343-622) |
