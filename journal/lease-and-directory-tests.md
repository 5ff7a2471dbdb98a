# Tests of partial leases, commit pacing and the directory's batcher

By an independent tester (a model), who wrote none of that code. All runs used real processes and mounts on one 32-core machine with a load average of 120-300, so trust the counts more than the times.

## Method

Five peers and three members ran behind a relay that cuts or delays links. The clients were scripts, which are not in the repository. Each call was recorded, and a separate program checked the record.

- **Registers.** Each of nine things has one writer, which numbers its changes: a file's name, a subdirectory's name and parent, an ancestor's name, a file and a symlink that are replaced by rename, and a directory's mode, group,
  owner and link count. Other names in those directories change without a pause. A reader's answer must be that of a change between the last acknowledged before its call and the last begun before its end.
  Readers use paths, a working directory, `openat`, `..`, symlinks, `/proc/self/cwd`, a bind mount, `fstat`, listings and commands. One is an ordinary user, who also opens a FIFO. In some runs no reader makes a call that
  refreshes the whole pointer, because that would hide an outdated part.
- **Races.** Twelve users on four mounts compete in one set-group-ID directory: `O_EXCL`, `mkdir`, `symlink`, `link` and `RENAME_NOREPLACE` of one name, frames saved by rename, links to a file that others append to, renames of a file that
  another workstation has just saved, and renames onto a checked-out file. A collection runs every few seconds. Afterwards `fsck` runs, and a cold peer reads every name with two of the other four killed.
- **Faults**, one every few seconds: paused peers, a paused, killed or isolated leader, lost revocations, lost replies between peers, and slow links. Peers are killed only in the run with races alone.

## Results

| Build | Nodes at 62e90e5 | Reads of registers | Racing calls | Faults | Wrong answers |
|---|---|---|---|---|---|
| a0074ba | | 49,914 | | 15 | 0 |
| a0074ba | | | 9,636 | 15 | 0 |
| a0074ba | | 87,566 | | 24 | 0 |
| a0074ba | Two peers, one member | 33,167 | 3,406 | 18 | 0 |
| 0f01452 | The other two mounted peers, two members | 51,154 | 5,182 | 23 | 0 |
| 1efb4c7 | | 29,195 | 3,885 | 21 | 1, [below](#a-lone-reader-is-refused) |
| 1efb4c7 | One peer, one member | 28,439 | | 20 | 0 |

No call took more than 5 s, and `fsck` found no problem. In the run with races alone, each of three origins forwarded about 2,000 operations or, since its restart, 261. No metric counts reads under partial leases,
so the evidence that they ran is a build with four planted faults. A run of 20 s reported all four: keeping a revoked class, keeping the parts when the owner changes, ignoring symlinks in a `stat`, and adopting a stored root whose hash differs.
Records with shifted numbers, a doubled append and missing names were reported too.

These also gave right answers: `stat(".")` in a busy directory after ten kinds of move and reuse of its name, and a quota on a contended directory.

A general recorder of file operations, locks, appends, publishes and restores ran twice, for 49,658 calls under 31 faults. It reported three things, none of which we attribute to these changes:

| Report | Verdict |
|---|---|
| `ESTALE` for a truncation to 0 under a lock, 6 times | 62e90e5 gave it 20 times. It seems to be [the check of rewrites](bugs/stale-rewrite-under-a-lock-is-only-listed.md) |
| A log stayed empty after a save that a checkout refused, once | A log's `O_TRUNC` is committed at its open. Not reproduced with 62e90e5 |
| `ESTALE` for a `chown` that took 5 s beside another workstation's `chgrp`, once | It resembles [an earlier bug](bugs/changed-owner-gives-estale.md). Not seen in one run of 62e90e5 |

Not tested: containers, io_uring, 32-bit programs, locks in a contended directory, and a leader that is loaded enough to ask for an interval between commits. No metric shows whether it split a batch.

## Purges beside predictions

A small file's root contains its content, so a prediction moves content where 62e90e5 moved only names. With a workstation that was paused or cut off within a rename during the purge,
[the batcher cached the purged root](bugs/batcher-caches-a-purged-root.md), which is fixed, and [the content can return to three disks](bugs/refused-rename-stores-purged-content.md), which is open.

## A slow batcher

Five peers saved frames into one directory, with two threads each, and the batcher's links to the ring were impaired for 14 s. Frames a second of the other four peers, and the slowest in seconds. The two builds ran at the same time, three times.

| The batcher's links | 62e90e5 | a0074ba, then 0f01452 twice |
|---|---|---|
| Unimpaired | 75, 41, 57 | 78, 55, 65 |
| Cut | 7.9, 8.6, 6.6; 11, 8, 7 | 6.2, 6.9, 6.6; 10, 10, 13 |
| 350 ms each way | 9.3, 7.5, 10.3; 7, 9, 4 | **1.4, 7.7, 0.9**; 10, 9, 9 |
| 1,100 ms each way | 11.6, 8.0, 10.6; 4, 11, 7 | 9.5, 11.1, 12.3; 14, 13, 12 |

So one bad machine costs its directory's writers 80-90% in both. In those builds, origins also kept waiting for a batcher that finished a batch every 3 s. See [the known issue](bugs/slow-batcher-is-not-replaced.md).

## A lone reader is refused

One read got `EACCES` 11 ms after a `chown` had opened the directory, although no other process on that mount used it. A run with only such readers, on three mounts, and with entries that change in bursts, reproduced that:
10 refusals in 698 changes with 62e90e5, and 15 in 706 with 1efb4c7. Nobody was admitted wrongly.

It is a case of [an open bug](bugs/opened-directory-briefly-refuses.md), and was not traced. By reading, `leaseAttributes` can set its timer after a revocation has stopped it. The timer's invalidation would then make the kernel discard the first reply with the new mode.

## Changed tests

Of the existing tests, these changes altered the assertions or inputs of one. In `TestOutcomeIsUnknownOnlyForSentTransactions` most calls used to end in the queue, and now one is made to. Its assertions are the same.
It failed 5 times of 5 with each of two planted faults: sending an abandoned transaction, and reporting a sent one as not applied. The simulator gained a scenario, and lost nothing.
