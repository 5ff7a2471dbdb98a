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

## Hundreds of writers

At 62e90e5, 495 machines saved [42 frames a second](time-at-full-size.md) into one directory, and the batcher took 0.6 s for a change on 245.
`TestFrameModel` runs frames on the fake clock: a round trip of 3-5 ms, free syncs and no CPU cost. With `-frames.stutter`, a random 2% of the peers, drawn
again five times a second, delay each message. That stands for the machines whose hosts steal their time. It showed three causes.

| Cause | Change |
|---|---|
| The batcher created the temporary file, and so had a hint of its empty version. The origin then saved it. **Every batch with a rename therefore conflicted once**, and took the batch behind it along. The batcher then fetched the files' roots, and stored new ones, each time waiting for the slowest of hundreds of holders | **Predictions.** The origin drafts the operation itself, stores the files' roots, and sends the files that it assumed |
| After 1 s all origins competed with the batcher | **Progress.** An origin polls the batcher, and waits while that has its operation and has finished a batch within 3 s. The batcher's reply also renews its address |
| A peer that had not written for 2 s first made two direct attempts. In a farm that is every frame | **Arrival.** If another peer changed the directory in the last 250 ms, the origin first asks the batcher whether it is contended |

Frames a second, and p50/p99 in ms. Each column adds to the one before; one run each.

| Writers of peers | Stutter | 62e90e5 | Predictions | Progress | Arrival |
|---|---|---|---|---|---|
| 2 of 16 | | 18; 104/334 | 24; 80/99 | | |
| 16 of 32 | | 49; 355/473 | 144; 105/300 | | |
| 200 | | 835; 179/545 | 1,476; 116/343 | | |
| 200 | 100 ms | 359; 489/975 | 591; 289/635 | | |
| 200 | 400 ms | 100; 1,023/5,403 | 578; 229/1,109 and 537; 281/919 | 400; 302/1,481 | 412; 267/1,347 |
| 200 | 1.5 s | | 65; 731/8,643 | 155; 880/3,730 | 193; 960/2,842 |
| 200, a frame each 5 s | 100 ms | 846/1,732 | 265/801 and 299/1,130 | 306/935 | 163/523 |
| 200, a frame each 15 s | | | 143/326 | 132/288 | 112/147 |
| 200, one frame each within 0.2 s | | | 299/361 | 375/435 | 200/282 |

Progress seems to lose a quarter with a stutter of 400 ms, in three runs against two, and we did not trace that. It stays because it removes the collapse.

An independent tester (a model) then found what progress costs. With 350 ms each way between the batcher and the ring, four other writers saved 1.4 frames a second,
where 62e90e5 saved 9.3, because they never left it. Origins now wait only for a batcher that has 16 operations or more. With that many, a slow batcher is still kept.

The same tester found that a prediction could store a purged file's inline content again. An origin therefore no longer stores the root of an existing file of up to 16 KiB, or with patches.
The model's frames are that small, and its figures are from before. Real frames are larger.

On 245 machines, the batcher's attempts were:

| Build | Frames a second | Attempts; failed | Operations in a batch | Draft, store, wait for the predecessor and commit, in ms for each attempt |
|---|---|---|---|---|
| With these three changes | 119 | 140; 64 | 56 | 6, 49, 40, 54 |
| Also leases in parts, and a refresh of each hint that its operation's base contradicts; other hosts | 319 | 231; 50 | 57 | 4, 38, 8, 27 |

So the model's 1,476 is far off. Storing a batch takes over ten round trips, because it waits for the slowest holder of some dozens of blocks. **We have not explained the
conflicts**: other peers committed only about ten changes directly, and twelve mounts on one machine have none after the start.

Options that we did not take:

- **The origin sends its assumptions, and the batcher compares them** and returns a mismatch. That is a second implementation of each mutation's rules, and needs a new method.
  Now the batcher drafts as before, and uses a stored root only if its own draft hashes to it. An older batcher ignores the prediction.
  The price is that a file's change time is the origin's, as for a save.
- **Forwarding every operation that follows another peer's within 250 ms**, without the question, was as fast (113/143 and 175/267 ms in the last two rows). But two users who
  merely take turns would then depend on a third machine.

What remains: a batch still stores each leaf that it touches, so a slow holder of any of them delays all writers. [A log in the root](directory-log.md) has since made it one block, and
[an owner](directory-owners.md) has replaced the batcher and its summaries. That entry also explains the conflicts.
