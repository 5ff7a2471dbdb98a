# Peers without storage

## Problem

Every peer stored other people's data and could get a role. Adding 300 cloud nodes to 200 workstations would move 60% of the
buckets to them. Their departure would then lose whole copy sets, count as a night, keep every proof of absence and the
format level waiting until each was revoked, and add a key to every node's `revoked.keys` for good.

## Where such a peer is in the overlay

These options were compared by reading the code; only the last was built.

| Option | Verdict |
|---|---|
| An ordinary node with a flag that each chooser of holders or roles checks | Routes and roots would pass through machines that vanish, and pointers would move at each arrival. Over 30 call sites use roots, neighbors or multicasts, and each new one would have to remember the flag |
| A leaf that is attached to a parent, which forwards multicasts | A vanished leaf stalls every multicast until a timeout, including the searches that reads wait for, and the archive's census |
| **A leaf that has a table and is in nobody's** | Chosen. Every role that derives from a root or a neighbor excludes it by construction. A probe names it in a field other than `sender`, so not even an older node can add it |

Three choices were left that name the local peer: the substitute of an upload, a directory's owner and the accountant. For the last two a leaf
nominates its next hop. Without that, a farm of cloud nodes alone would have no owner, and compete by compare-and-swap.

The swarm needed no change, because readers find each other through the holders' answers.

Purges, `top` and `status` must still find the running leaves. Each renews a ring record every 30 s, which is 33 small commits a second for a thousand.
The caller calls them directly, first with an empty request, so that a silent one costs 3 s once and a slow one gets its time.

## Expiry

An expiring record beside an ordinary certificate would leave a key that is valid for a year and cannot be revoked by name. So the certificate
is short-lived, and a member extends the record before it renews the certificate. Nothing enters the revocation list. The record has a prefix of its own,
because proofs of absence and `status` list `enrolled/`, and a farm that replaces 1,000 nodes an hour has 120,000 unexpired records.

The certificate has an organizational unit that older releases do not know, and the enrollment a method that they lack. A flag in the old request would have been ignored,
and the peer enrolled as a holder.

Two wrong guesses, both about connections that outlive their certificate:

- A member sees the certificate of the handshake, so it would have renewed, with a commit, at every check-in. The request now has the newest expiry.
- A peer that was paused past its expiry renewed its certificate over a connection that was still open. Check-ins now refuse that.

## Purges

A returning peer with storage starts a whole erasing cycle, which a thousand arrivals cannot do. A leaf has only caches, so it empties them, and needs no mark.
It raises its fence only once `gc/swept` shows that the holders have the token. Raising it earlier would disable its cache for as long as a cycle fails.

A purge passes over a leaf that is silent for 3 s, so a leaf that finds a gap of 2 s in its own heartbeat reads the demand before it reads its block cache.
The wait is bounded, because invalidating the kernel's pages can wait for a read that waits for it. A test on real processes passed without that barrier, so the barrier has one on a fake clock.

## Measurements

One machine of 32 cores at a load average of 50 to 130, with the data on tmpfs. 20 peers with storage and 30 new ones without, each limited to `serve_rate = "12MB/s"` so that
sending is the limit, as on real links. `bench crowd --shot-size 96MiB` runs on the 30. Six of them vanish once one has a third of the shot from its neighbors. The figures are of the 23 other readers.

| Run | `join` until all are mounted, s | Load p50, s | Load p99, s |
|---|---|---|---|
| Nothing vanishes | 0.4, 0.6, 1.6, 0.9 | 7.9, 7.7, 8.0, 6.9 | 8.5, 8.6, 8.7, 8.1 |
| A fifth is frozen with `SIGSTOP` | 0.8, 0.8, 1.0, 1.1 | 7.5, 7.2, 7.2, 7.5 | 8.1, 8.2, 7.7, 8.3 |
| A fifth is killed | 0.7, 1.1, 0.8 | 6.5, 8.2, 7.4 | 7.3, 9.0, 7.9 |
| The 30 in a zone of their own | 1.0, 1.2 | 17.0, 16.8 | 19.0, 18.3 |
| The same, and a fifth is frozen | 0.7, 0.9 | 16.6, 15.6 | 18.0, 16.2 |

The limit is 29 shots over 50 senders, 4.9 s. The others are no slower after a loss, because the holders then serve fewer readers.
The holders copied nothing in 11 of the 15 runs. In the others they copied 0.7 to 53 KB, the most in a run without a loss. Where the counters were read separately,
those were hand-overs of the savers' substitute copies, and nothing was pulled.

A zone cuts what the holders send from 13 shots to 3.5 to 4.7, and the limit is then 7 s, as the 30 send the rest. The next section examines the measured 17 s.

1,000 `pumalo join` processes with one token took 1.3, 1.2 and 1.2 s on three members.

## A zone without holders

A reader doubles its spread at each decline, and halves it at each block. In one zone a block has six first copies, so the spread settles. A holder in another zone declines
every reader but the first, so the spread rose towards its limit of a minute. No block was then requested before it was due, which disabled the read-ahead.

Answers from another zone now raise the spread to at most 50 ms times the crowd's peak request count, or to 0.75 s. The table is from `TestEventModel` with
`-no-storage N -readers N -no-storage-zone -shot-mib 384`, one seed. Each cell has the load's p99 in seconds, and the shots that enter the zone. The columns are readers and `-window-mib`.

| | 8, 24 | 8, 64 | 30, 24 | 30, 64 | 120, 24 | 120, 64 |
|---|---|---|---|---|---|---|
| No zone | 6.7 | 6.6 | 9.1 | 7.8 | 10.2 | 8.7 |
| Before | 42.6, 1.13 | 30.7, 1.17 | 31.2, 1.34 | 21.2, 1.58 | 25.2, 1.50 | 10.3, 1.13 |
| **A limit that follows the request count** | 9.3, 1.12 | 9.1, 1.13 | 13.6, 1.90 | 9.9, 1.96 | 10.9, 1.16 | 10.1, 1.77 |
| A limit of 3 s | 20.2, 1.52 | 13.1, 1.82 | 16.7, 1.85 | 11.0, 1.80 | 11.0, 1.16 | 10.2, 1.61 |
| A limit of 1 s | 10.1, 1.28 | 8.2, 1.11 | 13.8, 1.86 | 10.4, 1.93 | 14.1, 1.98 | 10.6, 1.72 |
| No limit; halve the spread if a block becomes due unrequested | 42.2, 1.14 | 40.2, 1.14 | 17.0, 1.85 | 13.2, 1.78 | 12.8, 1.41 | 10.1, 1.26 |
| No limit; quarter it at the decline of a due block | 41.0, 1.17 | 23.5, 1.17 | 23.3, 1.69 | 18.0, 1.89 | 24.2, 1.93 | 10.1, 1.14 |
| A limit of 0.6 s only for a block's first request | 31.7, 1.42 | 13.0, 1.91 | 17.2, 1.96 | 14.9, 2.05 | 17.4, 1.87 | 13.4, 1.91 |
| A limit of 1 s; holders do not relieve busy sources | 18.3, 1.15 | 8.8, 1.13 | 9.3, 1.13 | 9.0, 1.14 | 13.4, 1.78 | 10.6, 1.77 |

The cost is up to 0.65 more shots on the link between the zones, and in the last column that gains nothing. Two zones that both have holders are unchanged: 10.1 s and 0.12 shots.

Real processes gain much less. Ten peers with `serve_rate = "60MB/s"` loaded 512 MiB from twelve, on one machine at a load average of 140 to 230. In alternation, the median load took
31.2, 32.2, 30.3 s before, and 24.6, 27.3, 24.4 s after. Without a zone it took 9.7 s. The holders sent 1.9 to 2.6 shots in both versions, and 7.6 without a zone.
Two guesses at the remainder were wrong: departed readers that the holders still name, and a small memory cache.

### The read-ahead had no room

A trace of one reader's scheduler showed only 4 to 9 MiB of wants, of which a program waited for half. The read-ahead was bounded by an eighth of `disk_cache`, and that cluster had 16 MiB to save disk space.
Holders in the same zone answer at once, which hid that. A block from a neighbor takes 0.2 to 0.5 s. The bound is now an eighth of the larger cache.

The table above says 10 to 13 s, so the guess was the seeding. [The election below](#an-elected-first-reader) was built first, and with the old bound it changed nothing: 23.5 and 24.5 s, against 25.1.

### An elected first reader

With a short read-ahead the model still had two faults. The first request for a block came after the least of all readers' random delays, which for the worst block of a window is 0.3 s.
And a reader that got ahead lost its spread, became the first for every block, and sent the shot twice. Now the reader with the lowest hash of its ID and the block, among its sources, asks at once.

Each cell has the load's p99 for three seeds, and the most shots that entered the zone. The shot has 384 MiB, which takes 6.4 s of a link, and there are 12 holders. The columns are readers and `-window-mib`.
The first two have a third of the default processor costs, the first three no stolen time, and the fifth `-limit-downlink`.

| | 4, 48 | 10, 24 | 10, 24 | 10, 64 | 10, 24 | 30, 64 |
|---|---|---|---|---|---|---|
| Before | 8.5, 8.2, 8.7; 1.7 | 12.5, 11.9, 13.5; 1.8 | 14.2, 8.1, 14.9; 1.9 | 8.4, 8.6, 8.2; 1.1 | 10.1, 10.2, 10.8; 1.2 | 10.0, 9.9, 9.0; 1.9 |
| A: election for blocks without an offer (a) | 7.9, 9.2, 8.1; 1.7 | 6.8, 7.7, 6.7; 1.1 | 15.8, 8.0, 17.7; 2.0 | 8.1, 8.0, 8.1; 1.1 | 10.0, 9.7, 9.1; 1.1 | 9.6, 9.6, 9.4; 1.8 |
| B: also for those that one busy source offers | 7.2, 6.1, 7.0; 1.8 | 7.5, 6.8, 7.2; 1.2 | 9.1, 8.4, 8.0; 1.2 | 8.2, 8.0, 8.9; 1.1 | 9.6, 9.6, 9.1; 1.1 | 9.6, 9.6, 9.0; 1.9 |
| C: the spread outlasts 64 quiet answers | 7.3, 9.5, 6.4; 1.6 | 7.1, 7.0, 7.0; 1.1 | 7.8, 8.0, 7.8; 1.1 | 8.3, 8.4, 8.3; 1.1 | 9.4, 9.2, 9.2; 1.1 | 9.6, 9.6, 9.0; 1.7 |
| **B and C** | 6.4, 6.3, 6.5; 1.8 | 6.7, 6.7, 6.8; 1.1 | 7.6, 7.7, 7.3; 1.1 | 8.4, 8.1, 8.1; 1.1 | 9.4, 9.5, 9.2; 1.1 | 9.0, 9.2, 8.9; 1.3 |
| Holders serve another zone as their own | 5.2, 5.3, 5.3; 2.4 | 6.3, 6.3, 6.2; 2.7 | 7.8, 6.9, 7.8; 3.7 | 7.7, 7.7, 7.4; 2.2 | 8.9, 8.9, 9.1; 2.4 | 8.7, 8.6, 8.8; 2.8 |

(a) With a declined block waiting 1 s for a busy source, which B made useless.

The last row is as fast, and sends two to three times the bytes between the zones. Also rejected, on one seed each: urgent wants while the budget is half unused (12.4 s in the second column, and three times the messages),
holders that never relieve a busy source (19.7 s in the first), and the election in zones that have holders (12.7 against 12.8 s on 200 peers, with 137 declines instead of 49).
