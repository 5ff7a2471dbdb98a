# Deferred creates

## Problem

`tar` made three transactions for each file: the empty file at `open`, its mode at `fchmod`, and its content at `close`. A frame
was visible on other workstations as an empty file while it was written. [save-path.md](save-path.md) had rejected committing at
the close, because `O_EXCL` and lock files need the name when `open` returns. But `tar`, `cp -a`, `rsync` and git all create with `O_EXCL`.

## One winner without a commit

| Option | Cost for each file | Verdict |
|---|---|---|
| Reserve the name in a ring record | Two round trips and a sync, so 5 round trips in all instead of 6 | Not built. Other peers' lookups would also have to read the record, on the read path |
| Reserve the name in the leader's memory | One round trip | Not built. A failover loses it, and a peer with a read lease on the directory never asks |
| An exclusive lease in the leader's lease table | None | Not built. A new leader blocks swaps until the leases are reclaimed, which is when the holder must commit its names |
| A delegation in the directory's version | None | Built |

The delegation needs nothing new in the ring. Every change of the directory already swaps that version, and every lookup already
has it, so a reader pays one comparison with nil. The holder needs no clock either: the ordinary read lease proves that the version is current.
It is taken and usually returned inside commits that happen anyway.

A holder that does not answer is removed in two steps. With one step, a holder that only the caller cannot reach could reserve a
name a moment before the removal. The mark ends new reservations, and each existing one commits within a second, well inside the 3 s.

A first rule delegated every directory that was made within 250 ms of another. A publish would then have left each directory of a
new shot delegated, for its first reader to recall. Now only exclusive creates of files start a burst.

## A name that is taken meanwhile

Refusing the loser, as first planned, breaks `open(lock, "w")` followed by `flock` on two workstations: both have a file of their own.
So the loser's descriptor adopts the winner's identity, at an empty version before the winner's first. From there the existing rules
apply: a lock moves it to the current version, and a save over content is stale and kept.

## Gain

`TestUnpackingCommitsOnceForEachFile` counts 20 commits for 20 files. `pumalo bench unpack --files 200` made 861 commits in its four phases:
600 for chmod, rename and unlink, and 261 for 200 files in 13 directories. Each directory takes four, because each of its three
attribute calls is an acknowledgement. The times are in [commit-chain.md](commit-chain.md).

## What the model found

Nothing in the new code, on 700 seeds with programs for exclusive creates and truncated lock files. Three planted faults in it are
each found. The other mix of programs exposed two errors of the oracle. It still forbade the empty version that an opener publishes
after its child was killed, and it protected a write whose save had failed with an unknown outcome from the same user's later save.
