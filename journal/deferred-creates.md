# Deferred creates

## Problem

`tar` made three transactions for each file: the empty file at `open`, its mode at `fchmod`, and its content at `close`. A frame
was visible on other workstations as an empty file while it was written. [save-path.md](save-path.md) had rejected committing at
the close, because `O_EXCL` and lock files need the name when `open` returns. But `tar`, `cp -a`, `rsync` and git all create with `O_EXCL`.

## One winner without a commit (withdrawn)

| Option | Cost for each file | Verdict |
|---|---|---|
| Reserve the name in a ring record | Two round trips and a sync, so 5 round trips in all instead of 6 | Not built. Other peers' lookups would also have to read the record, on the read path |
| Reserve the name in the leader's memory | One round trip | Not built. A failover loses it, and a peer with a read lease on the directory never asks |
| An exclusive lease in the leader's lease table | None | Not built. A new leader blocks swaps until the leases are reclaimed, which is when the holder must commit its names |
| A delegation in the directory's version | None | Built for 0.2.0. Commit 54b075a removed it |

The delegation needs nothing new in the ring. Every change of the directory already swaps that version, and every lookup already
has it, so a reader pays one comparison with nil. The holder needs no clock either: the ordinary read lease proves that the version is current.
It is taken and usually returned inside commits that happen anyway.

A holder that does not answer is removed in two steps. With one step, a holder that only the caller cannot reach could reserve a
name a moment before the removal. The mark ends new reservations, and each existing one commits within a second, well inside the 3 s.

A first rule delegated every directory that was made within 250 ms of another. A publish would then have left each directory of a
new shot delegated, for its first reader to recall. Now only exclusive creates of files start a burst.

### Why it was wrong

We assumed that each reservation commits within a second, and that fencing covers the rest. A paused, restarted or slowly uploading peer
breaks the first, and two `O_EXCL` opens then both succeed. Fencing stops the loser's later changes, and nothing that it does outside the
file system. The fault test missed this because 6db8a12 recorded the open with the outcome of its first close.

An exclusive create now commits before `open` returns. Calls of the writing peer for each file, from its metrics while GNU tar unpacked 200
files of 4 KiB into one directory, on five peers:

| tar runs as | Commits in 0.2.0 | Commits now | They are | Block stores in 0.2.0 | Block stores now |
|---|---|---|---|---|---|
| An ordinary user | 1.01 | 2 | Name; content and times | 3.4 | 5.9 |
| root, on its own files | 1 | 3, and one ring read | Also the mode | 3.3 | 8.6 |
| root, on another user's files | 1 | 4 | Also the owner | 3.4 | 11.0 |

Each commit already takes the [shortest chain](commit-chain.md#shorter-chains) that was built: its blocks are stored while the leader waits for
their receipts. The directory's lease answers the lookup.

| Cheaper | Verdict |
|---|---|
| Commit `fchmod` and `fchown` with the content | Not built. The name is visible by then, so other workstations would see the old mode, and a crash would drop a call that succeeded |
| Commit the content with the `fchmod` | Not built. It would publish a file that its writer has not finished |
| Grant a lease on the new file in its commit | Not built. It would save root's one read, which proves that an `fchown` changes nothing |

## A name that is taken meanwhile

Refusing the loser, as first planned, breaks `open(lock, "w")` followed by `flock` on two workstations: both have a file of their own.
So the loser's descriptor adopts the winner's identity, at an empty version before the winner's first. From there the existing rules
apply: a lock moves it to the current version, and a save over content is stale and kept.

At first the adoption dropped the loser's attribute calls, so a file that had been made private got the winner's mode. The calls are now
recorded and applied to the winner's file. Copying the loser's attributes instead would undo the winner's own calls. The adoption is refused if
a call is not permitted there, would apply to the winner's content, or lets more users read either side's bytes. A discarded file takes no
lock, which would exclude nobody.

## A directory that is removed meanwhile

Other workstations see the directory of a frame in progress as empty, so `find -empty -delete` removed it and the frame was refused.

| Option | Verdict |
|---|---|
| Commit the file empty after a second | Not built. A killed writer would leave an empty frame, and the first second stays open |
| A ring record that makes `rmdir` fail | Not built. It costs commits for each frame, and must expire, so a pause defeats it and a crash blocks `rm -r` |
| Bring the directory back with its identity | Not built. Reads rely on a replaced pointer never returning, and a kernel keeps a removed directory's inode dead |
| Create it again at its last path, from its last version | Built. It costs nothing unless the directory is removed |

The result is that of `rmdir`, `mkdir -p` and the create, in that order. A working directory in the removed one stays removed. A lookup of
the file's path on its own mount also recreates the directory, so that a writer can rename its open file.

`rm -r` sends the same `rmdir` as a prune, so the directory returns after it too. The writer needs no permission on the parent, because farms
write to directories that root has made for them, and on a local disk the `rmdir` would have failed. At first that also let a directory
return into a parent that had been write-protected since. A parent whose mode or owner has changed since the removal is now checked.

## Gain in 0.2.0

Unpacking 20 files made 20 commits. `pumalo bench unpack --files 200` made 861 commits in its four phases:
600 for chmod, rename and unlink, and 261 for 200 files in 13 directories. Each directory takes four, because each of its three
attribute calls is an acknowledgement. The times are in [commit-chain.md](commit-chain.md).

## What the model found

Nothing in the new code, on 700 seeds with programs for exclusive creates and truncated lock files. Three planted faults in it are
each found. The other mix of programs exposed two errors of the oracle. It still forbade the empty version that an opener publishes
after its child was killed, and it protected a write whose save had failed with an unknown outcome from the same user's later save.

## The owner and mode of an exclusive create

`tar` as root and `cp -a` create a file with mode 0600, write it, and then set its owner and mode. That was still four commits for each file. Commit 04f01173 let those two calls join the first save, as the times do. It was [reverted](#why-it-was-reverted).
The objection above was that other workstations see the old mode meanwhile. So only a change that removes nobody's access waits, and they see the content and the wider access together. A close that saves nothing commits it alone.

| Question | Options | Chosen, and why |
|---|---|---|
| Whether the change removes access | Judge by the version that the writer has; or read the ring | One read for each file. Without it, `fchmod(0640)` after another workstation's `chmod 0666` would have been dropped or delayed |
| Another workstation changes the same attribute before the save | The save wins; or that change | That change. The read proves that it is the later one |
| A reload | A new field in the handover; or commit first | Commit first |

400 files of 4 KiB in eight directories, another user's, as root. One machine with a load average of 53-106, eight peers and five members on one disk, and [MooseFS with sync](frame-steps.md#against-moosefs). Files a second in three alternating runs, in which the load
changed a lot:

| | MooseFS | Without it | With it |
|---|---|---|---|
| Commits; reads | | 1,636; 19 | 836; 419 |
| Loopback: `tar` | 221, 58, 141 | 28, 61, 68 | 121, 81, 121 |
| `cp -a` | 224, 115, 132 | 38, 59, 58 | 135, 92, 115 |
| A round trip of 3 ms: `tar` | 20, 22, 21 | 20, 20, 18 | 31, 29, 15 |
| `cp -a` | 23, 21, 22 | 22, 18, 16 | 30, 30, 15 |

With the delay it is faster than MooseFS in two runs of three. **On loopback it takes about 1.15 times as long, by the medians.** Two commits are the minimum, and each syncs three holders and then five members on that one disk, where MooseFS has one master.
Empty files and directories still take a commit for each call.

### Why it was reverted

An independent tester (a model) found that it gave wider access than the last caller had set, without any fault. The creator's `fchmod(0644)` returned, another workstation's `chmod 0600` returned, and the
creator's `close` then made the file 0644. The save took an attribute that still had its committed value for one that nobody had set since. A `chown` back to the creator was undone in the same way.

| Fix | Result |
|---|---|
| Drop the waiting change if any version has intervened | A rename or `touch` by another process then loses an acknowledged `chmod` |
| Compare the intervening versions | A `chmod` to the same mode, a `chown` to the same owner and a rename within the directory all change only the change time |
| A version records which attributes were set | Exact, and keeps two commits for each file. It needs a format level, and was not built |
| Commit each call before it returns | Chosen. `tar` as root and `cp -a` take four commits for each file again |

`TestLaterPermissionChangeOutlastsTheCreatorsFirstSave` fails with 04f01173.
