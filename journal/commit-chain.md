# The chain of one commit

## Timeline and roofline

Five ring hosts and 16 peers on four-core machines: a round trip of 2.3 ms, and a 4 KiB sync of 0.9 ms. Means from one peer's
histograms during `pumalo bench unpack`, before receipts. `chmod`, rename, unlink and a deferred create are each one such transaction.

| Step | Limit, ms | Measured, ms |
|---|---|---|
| Store the blocks: one root for `chmod`, and the directory's too for the others | 3.2 | 4.1 for a request, and the slowest of 3 to 6 counts |
| Commit: writer, leader, followers' syncs, and back | 5.5 | 6.3 |
| In all, with the system call | 8.7 | 11.2-11.9 for `chmod`, rename and unlink; 14.7 for a create with its attributes |

Three round trips are 6.9 ms, so that target is below the limit of this chain. The two syncs alone are 0.8 of a round trip.

## Shorter chains

| Design | One-way messages | Limit, ms | Verdict |
|---|---|---|---|
| As before | 6 | 8.7 | |
| Holders send receipts to the leader, which has the transaction already | 5 | 7.6 | Built |
| Followers also confirm to the writer | 4 | 6.4 | Not built. Only the leader knows the outcome, and that every in-sync member has the entry |
| Store and commit in parallel | 4 | 5.5 | Not built. A pointer could commit before its blocks are safe |

Receipts are used only by a peer that has no other commit in flight, because they cost the leader a message for each holder.
The writer also sends the receipts once it has the replies, so a substitute or a holder that cannot reach the leader costs nothing extra.

## Each change by itself

`pumalo bench unpack`, 64 or 96 files, three alternating runs; the median call in ms. All machines were slower during the third.

| Variant | Unpack | `chmod` | Rename | Unlink |
|---|---|---|---|---|
| Now | 13.4, 13.5, 16.8 | 10.6, 9.7, 10.8 | 10.4, 10.2, 12.7 | 9.4, 9.9, 11.3 |
| Without receipts | 14.7, 14.8, 17.8 | 11.9, 11.6, 13.2 | 11.5, 12.9, 13.6 | 11.4, 11.2, 12.6 |
| Also without corking (after the third) | 18.3 | 13.0 | 14.5 | 12.3 |
| Without receipts or delegations (the same) | 44.6 | 14.0 | 14.1 | 12.7 |
| Without receipts or [deferred creates](deferred-creates.md) (the same) | 43.2 | 12.3 | 15.1 | 13.8 |
| 0.1.0 | 38.8, 38.2, 45.6 | 11.6, 11.0, 12.6 | 12.2, 12.9, 13.0 | 10.7, 12.1, 11.9 |
| MooseFS with sync | 25.3, 26.7, 26.3 | 4.8, 5.2, 5.0 | 7.4, 6.3, 7.4 | 5.0, 4.5, 5.2 |

With one saver on each of the 16 peers, receipts gave 499 and 494 saves/s against 425 and 507. The shot load's median was 306 and
294 ms with all of these changes, and 321 without; its slowest of 63 loads took 835 and 1,014 ms, against 851.

Saves under load are still slower than 0.1.0's: 4,658 and 5,054 a second against 5,801 and 5,339 with 256 threads on those machines,
and 12,200-15,300 against 17,600-17,700 on one (10,300 on a starved host). About 10% of that predates this work, and its cause was not traced.

## Tails

- **512 ms beside a paused peer.** A block above 32 KiB waited at least 500 ms for its other copies before it asked a substitute. That
  suits a stream of 96 MiB. The minimum is now 30 ms plus the time to send what is in flight. On the fake clock, a save of 1 MiB beside a
  silent holder takes under 150 ms. Small saves beside a paused peer took at most 96, 231 and 662 ms in three runs on a busy machine;
  the last was not explained.
- **The leader's first dial** of a lease holder now happens when that peer joins the roster. Its gain was not measured.
