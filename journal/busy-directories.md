# Busy directories

## Problem

Creates in one directory from 8 mounts had fallen from about 800 a second to about 620 since 0.1.0, and a batcher ran one batch at a time.

One peer's call counts showed four reads of the directory for each create. Three are requests for its attributes: the kernel now checks
permissions itself, which 0.1.0 did in the peer, and a busy directory is not leased. Each read met a new version, so it read the
pointer and then fetched the root. The lookup went to the batcher, which read the pointer in turn. That is two round trips each.

## Changes

- **Pipelined batches.** The next batch builds on the version that is being committed, stores its blocks meanwhile, and waits for
  that commit before its own. The assumption is an ordinary condition, so a failed predecessor costs one more attempt. A batch
  starts its successor only once its own predecessor has committed; otherwise one conflict would doom every later first attempt.
- **Summaries.** A reader asks the ring for the pointer and, at the same time, the batcher for the attributes of its three newest
  versions and whether they have the name. It uses the one whose hash matches. That is one round trip, and the batcher makes no read.
- **Corking.** A transaction's blocks are encoded first, and each holder gets its share in one request.

Sending the blocks themselves with the summary was rejected on paper: about 25 KB for each lookup, from one peer.
A listing already fetches only the leaves that changed, because they are named by their hashes.

## Each change by itself

On the simulated network: 16 peers, a round trip of 1.6-2.4 ms, free syncs and no CPU cost. Each writer pauses up to 4 ms, reads the
directory three times and creates a file. Creates a second, and the median in ms; three runs each.

| Variant | 16 writers | 128 writers |
|---|---|---|
| All three | 778, 780, 778; 18.2 | 5,580, 5,687, 5,727; 20.2 |
| Without pipelining | 710, 728, 705; 18.5 | 4,428, 4,415, 4,458; 26.9 |
| Without summaries | 587, 583, 595; 25.5 | 3,910, 3,868, 3,908; 31.3 |
| Without corking | 782, 778, 780; 18.2 | 5,683, 5,585, 5,558; 20.4 |
| None | 608, 607, 607; 24.1 | 4,410, 4,328, 4,377; 27.8 |

"Without summaries" also lacks the lookup at the batcher that they replaced. Pipelining alone *loses*: versions change more often,
so more reads miss. Corking shows no gain by itself, here or for one writer on separate machines. It stays because
[receipts](commit-chain.md) need all of a transaction's blocks before the first is sent.

On 16 four-core machines with a round trip of 2.3 ms, `shared-directory --threads 16 --duration 2s`, in turn:

| Variant | Creates/s |
|---|---|
| All three | 183, 181 |
| Without pipelining | 150, 165 |
| Without summaries | 146, 169 |
| 0.1.0 | 238, 252 |

So both gain, and 0.1.0 is still a third faster: it reads the directory once for each create, not four times. On one machine it is
546-795 against 587-638. The remedy would be a lease on a directory's permissions that outlasts changes of its entries. But FUSE does not
say whether a request for attributes serves a permission check or a `stat`, which needs the current time.

## Frames

`pumalo bench render-output`, p50/p99 in ms. On one machine the slowest frames in place got slower than 0.1.0's, and that was not traced.

| | Now | 0.1.0 | MooseFS with sync |
|---|---|---|---|
| One machine, in place | 30/73, 28/70, 27/67 | 83/152 (a starved host), 30/49, 28/48 | 32/88, 36/96, 37/95 |
| One machine, by rename | 54/79, 51/72, 49/78 | 139/224, 70/144, 60/141 | 36/79, 36/82, 30/74 |
| 16 machines, in place; the slowest of 96 | 128/218, 159/261 | 153/210, 161/258 | 176/694, 175/755 |

A wrong guess: with two transactions for a frame and its sidecar instead of four, we expected half the time. But the first now starts
only once the frame's data is synced, and both go through the batcher, where one took 37 ms under load against 11 for a save in place.

500 writers were not measured again. Not built: each origin could store its own file's root.
