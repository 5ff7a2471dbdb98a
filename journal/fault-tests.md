# Checking the guarantees on real processes

## Problem

The simulation has no kernel, mount, socket client or TCP, and each package's tests share its author's assumptions.
test/robustness takes its rules from P1-P5 and the manual. All runs below shared a 32-core machine at a load of 60-280.

## Choices

| Question | Options | Chosen, and why |
|---|---|---|
| Porcupine's memory grows with the square of a key's history | Fewer calls; a custom checker; new keys every 10 s | New keys. A final audit reads all of them, and one that it does not find counts as absent |
| Order of calls on several machines | Wall clocks; one process that drives all clients; bounds on a reference clock | Bounds. A call is widened by the round trip and the drift, so a stepped or cut-off machine causes no false alarm |
| A paused reader | Stop the peer; or its clients too | Both, and the clients resume first. A call that began before the pause may legally return the old version |
| Partitions | A proxy; nftables | nftables in a private network namespace. A one-way partition passes empty TCP segments, or it would be two-way |
| Clock steps and bad disks | Device mapper and time namespaces; a build tag | A build tag, which needs no root. Time namespaces do not shift the wall clock |

Only the chosen options were built.

## What it found

| Symptom | Cause | Found by |
|---|---|---|
| The Go client reported existing files as missing | The `ENOENT` of a stopped peer's socket matched `fs.ErrNotExist` | 200 s of faults |
| A `Put` failed with "the upload is closed" | Another caller in its directory batch had timed out | The same run |
| A ring member panicked on a full disk | Pebble treats a failed manifest write as fatal. It now exits with one message | The first run |
| An acknowledged `Put` had version ID zero | A later operation in its batch removed the file | 14 clients on separate machines |
| `read` returned zeros past the end of a locked file | The lock moved it to a shorter version, and the kernel took its size from readahead replies | Once in 1.15 million calls |
| A path resolved after another peer had seen it renamed away | The daemon moved its entry of a locally renamed directory before the kernel did | Once in the same run |
| `EINTR` without a signal | A stopping peer canceled its batches | Repeated graceful stops |
| `fsck` counted two copies of 18,313 blocks for three minutes | Probably a leave's withdrawals, delayed by a partition, that outranked the restarted peer's publications | Once. A unit test shows that order; two targeted runs did not reproduce the symptom |

The wrong size recurred within 100 rounds in two of three targeted runs. The fix lets the kernel refresh invalid
attributes before a read. The kernel then also drops the pages of a locally written file when its modification time
changes. Rounds per second of random 4 KiB calls on one open 32 MiB file, in three alternating runs:

| Round | Without the fix | With it |
|---|---|---|
| One write and one read | 13,332, 14,482, 11,127 | 4,220, 3,764, 4,575 |
| One write and 50 reads | 2,391, 2,553, 2,296 | 314, 179, 361 |

The fix stays, because the alternative is a wrong answer.

With a 40 ms sleep before the rename's reply, the old path resolved in 16 of 20 rounds, and in none after the fix. Waiting
for the hint to expire would be exact, but would add up to 170 ms to every directory rename. Instead, other threads walk
the path again for the next 250-500 ms. A renaming thread that gets no CPU for longer than that reopens the window.

## Wrong guesses in the first model

- A rename onto a name that was deleted since it was read is not refused. It overwrites nothing.
- A call can fail with `ESTALE` when its directory is replaced twice, because the kernel repeats a walk once. The check
  accepts that only if the history has both renames.

## Does it notice?

| Planted bug | Seconds of faults | Violations |
|---|---|---|
| A read lease never expires | 30 | 6 |
| The kernel keeps a file's entry for 50 ms | 10 | 1 |
| A rename ignores the version that its process read | 10 | 4 |
| Directory hints are not verified | 30 | 0: the leases on names hide it |
| The same, with `-disable-read-leases` | 10 | 3 |

## Separate machines

Seven 2-core virtual machines, five of them also ring members, were set up with `init` and `join`, under a shell loop in
place of systemd. A power loss killed every process on all seven and dropped their unsynced writes. Each run also had
two-way, one-way and partial partitions, and clock steps of three days in both directions.

| Run | Power losses | Calls | Acknowledged changes | Violations |
|---|---|---|---|---|
| First | 6 | 239,359 | 27,158 | 1: the version ID zero |
| After that fix | 5 | 145,244 | 15,713 | 0 |

No power loss lost an acknowledged write, and `fsck --read-data` found nothing. Writes resumed unattended 7-14 s after
each power loss, of which the machines were off for 6-13 s.

## Second review

A model that wrote neither the product nor this test read the eight fixes and compared the rules with the promises. It
found no wrong answer in the fixes. A call through a descriptor of a directory that another thread has just renamed
waited 414-479 ms; by the new path it took 1-7 ms. The test's README lists what the rules do not check. The largest gap is
that a history from separate machines has no record of faults, so the rules for P4 and P5 accept any failed read there.

The run on separate machines was repeated once on 3372907, with five power losses on all seven machines, four partitions
and the clock steps: 115,339 calls, 12,265 acknowledged changes and no violation. For P4 and P5, a separate count found
no failed read of a retained version. Each machine then read back the version IDs in its history (7,576 reads, all with
the recorded value), and `fsck --read-data` found no problem in 26,995 versions.
A run on 6c6dd14, whose only product change is in the FUSE reader's spinning, passed the same checks with 11,690
acknowledged changes and 7,128 reads by version ID.

| Run | Commit | Faults | Calls | Violations |
|---|---|---|---|---|
| One machine, 30 minutes | db6ea4f | 362 | 1,392,414 | 3, caused by the test's client |
| One machine, 18 minutes | 3372907 | 194 | 815,065 | 0 |
| Separate machines | 3372907 | 5 power losses, 4 partitions, clock steps | 115,339 | 0 |
| Separate machines | 6c6dd14 | The same | 108,532 | 0 |

The 30-minute run failed. Its three violations of P4 were `ENOTCONN`,
11-139 ms after one restart of all nodes had ended. Two clients' working directories were still in the killed peers'
mounts. On one of those peers another client was already reading the new mount, and both succeeded once they entered it,
after their 100 ms backoff. Three short runs of only restarts did not reproduce it. Since a3d7aae, which another model
reviewed, such a read enters the present mount and must succeed there. No rule was changed.

## A save to a file that the same peer's socket had replaced

A 15-minute run on 2e8d403 (656,695 calls) had one violation. A Go client renamed a file over one that a process had open
on the same peer's mount. That process's `fsync` then succeeded, and its bytes were discarded, because the peer treated
every deletion of its own as a local unlink. Now only a deletion through the mount counts as one; after any other, the save
is refused and kept.

## Faults of the same kind

A third model, which had written neither the product nor this test, read the save path for other calls that return
without saving, or that overwrite silently. `TestSaveThatLosesToAnyChangeIsRefusedAndKept` crosses 7 ways to save with 20
conflicting changes by mount, socket, publish, import and restore. All of its 137 cases passed on ee9d0c1. So did a
30-minute run, yet the reading found these. Each has a test that fails without its fix.

| Symptom | Cause |
|---|---|
| After a write through a mapping, another workstation's save, `flock` and `msync`, the file had the old first page and the newer version's other bytes | The lock moved the file and then dropped its pages, and the kernel writes back dirty pages as it drops them. They are now dropped first too. A write through a mapping between the two drops fails the file |
| A stale truncating `close` succeeded | The process also had an older version open, which `/proc` shows with the same inode number, so the close passed for that of a duplicate |
| Releasing an expired lock succeeded without a save | Another local lock had shown the peer that the first was gone |
| `RENAME_EXCHANGE`, and a rename of a file that had been moved away and back, did not save its open writes | Only the source was saved, and its name still led to the file that had held it in between |
| Renaming a new `*.blend` that was still open was refused | The rename's own save did not advance the process's base |
| A killed peer never exited, so it could not be restarted | A lock was dropping a page whose READ was in flight. That wait is uninterruptible, and the waiting thread keeps `/dev/fuse` open |

A pinned mount whose pin had expired also answered `ENOENT`, by the table of error kinds. It now answers `EIO`.

| Option for the peer that cannot exit | Result |
|---|---|
| Wait for READs in flight before dropping pages | Not built: a new one can start at any time |
| Drop pages from a thread with its own descriptor table | Not built: the write needs `/dev/fuse`, and Go's runtime needs its descriptors |
| The next peer aborts the connection | Not built: a supervisor starts none until the old one has exited |
| A child process with a parent-death signal aborts it by `MNT_FORCE` | Chosen. It starts at the first drop. It needs root, and is no help if the whole control group is killed, as at systemd's stop timeout |

The manual had said that an unlock, `rename` and `link` save all writes. Three draft tests showed that they miss dirty
pages of a mapping, which the kernel has not yet sent. Here the manual was changed, not the product: the only way to get
those pages is to drop them, which would put that uninterruptible wait in every exclusive unlock of every database. POSIX
requires `msync` too. Without it, the next lock, `msync` or `close` saves the bytes, or refuses and keeps them.

## More traffic

Pinned mounts, mappings, attributes, contended names, restores and refused saves were added. One build with all of these
planted bugs gave 312 violations in 120 s of pauses, with each bug among them.

| Planted bug | Rule that failed |
|---|---|
| A save restores the mode and extended attributes that it opened | Linearizable |
| `link` succeeds on a used name | Linearizable |
| `symlink` succeeds on a used name | Linearizable |
| Small writes through a mapping are dropped | Valid content |
| A refused save is not kept | Refused saves are kept |
| A pinned mount writes no pin | Retained versions are readable |

## `last-known` on a minority that lags

In one of the first long run's outages with that traffic, no `last-known` read or snapshot name resolved on any peer. The
two reachable members had not applied the last commit index that the peers had observed, and a peer refused anything older.
No answer was wrong, but the busier the ring, the likelier that is.

| Option | Result |
|---|---|
| Serve the older tree | Not built: it breaks P3 |
| Compare only with the newest pointer that the peer has seen | Not built: a peer that has just saved still loses the whole tree |
| Compare each file with the peer's hint | Not built: hints are evicted |
| Keep the highest seen commit index in each of 8,192 slots, by identity | Chosen. A collision can only cause an error |

Writing the fix showed that an operation which a batcher had committed did not count as seen by its origin, whose
`last-known` could then be older. `TestLastKnownIsNotOlderThanAForwardedOperation` fails without that part.

## Undecided keys

Changes of attributes and names need no preceding read, so an outage leaves dozens with an unknown outcome, and the search
tried their subsets. It reached its one-minute limit on four keys of one history and two of another, which counts as a
violation. The model now skips orders in which such a change has no visible effect. That can only reject more, and it gives
the old verdict on 60,000 random histories. The same two histories were judged again, and passed.

## A directory's access time went back

On separate machines, three clients' acknowledged `utimensat` calls on a directory were undone at once. A batch of creates
that merges onto a newer version of its directory compared the owner, mode and extended attributes, and kept its own old
access time. Publishes had always merged in this way, and batches had just begun to.

## A pin that brief contact did not renew

A partition and a pause kept one peer from the ring for 47 s, except for 1.5 s between them. The retention period was 40 s,
and its pinned mounts then failed with `EIO`, because a failed renewal had waited a whole interval. Allowing that interval
in the rule would have weakened it. Renewals are now repeated every 100 ms through an outage.

## The check of every promise

| Promise | Checked by |
|---|---|
| P1: acknowledged content, names, modes, times and extended attributes are durable, and no read, `stat` or listing is older | Linearizability of each key; the audit; a new pinned mount is current; `fsck --read-data` |
| P1: three synced copies at the acknowledgement | The simulation; power loss on separate machines |
| P2: stale saves are refused and kept, versions form one line, and each append applies once | Linearizability; the rules for refused saves, version lines and appends |
| `O_EXCL`, `mkdir`, `link`, `symlink` and locks have one winner | Linearizability; exclusive locks |
| P3: no mixing and no going back, in descriptors, mappings, pinned trees and `last-known` | Every byte read; a rule for each of those |
| A publish or restore is atomic | Pinned reads |
| P4: version IDs, indexes, snapshots, open files and pinned mounts stay readable, and a pinned mount survives a crash | Retained reads |
| P5: no change is acknowledged without a majority, and those reads continue | The rule for each outage |
| Only documented errors; unattended recovery | Error codes; `status` on every peer |

The runs on one machine shared its 32 cores with other work. A run on separate machines had seven servers, five power
losses on all of them, four partitions (two one-way, one partial), three pauses and clock steps of three days. Its faults were
recorded, each with 10 s for recovery, so P4 and P5 were judged there too. `fsck --read-data` found nothing after any.

| Run | Product code | Faults | Calls | Violations |
|---|---|---|---|---|
| 30 minutes, the earlier traffic | ee9d0c1 | 271 | 1,073,065 | 0 |
| 30 minutes | 3298faa | 239 | 1,104,004 | 1: `last-known` |
| 30 minutes | 9270a1b | 235 | 1,090,521 | 2 undecided keys; 0 when judged again |
| Separate machines, with two power losses | 3e42c39 | 6 | 203,151 | 4 undecided keys; 0 when judged again |
| Separate machines | 141ed79 | 13 | 383,231 | 1: access time |
| 30 minutes | 141ed79 | 262 | 1,237,677 | 4: access time. The old search also left 1 key undecided, which passes |
| 30 minutes | 141ed79 | 260 | 1,252,770 | 2: access time; 19: the pin |
| 20 minutes, delegating every batch | 141ed79 | 209 | 874,870 | 2: access time |
| Separate machines | 67a99b2 | 13 | 377,474 | 0 |
| 30 minutes | 67a99b2 | 293 | 1,500,153 | 0 |
| 15 minutes, delegating every batch | 67a99b2 | 157 | 714,376 | 0 |
| Separate machines | 7bf4692 | 13 | 380,748 | 0 |
| 25 minutes | 7bf4692 | 290 | 1,254,730 | 0 |
| 30 minutes | 7bf4692 | 323 | 1,526,441 | 0 |
| 7 minutes | c015d71 | 100 | 367,912 | 0 |
| Separate machines, with two power losses | c015d71 | 5 | 172,608 | 0 |

Delegated uploads need 64 peers, so those two runs set the three `minDelegat...` constants to 1.

On 67a99b2, simulation seeds 1-1,000, all 8,798 tests of pjdfstest and 320,000 operations of fsx passed. On 7bf4692 the
seeds passed again, and so did the shot load on 1,000 peers while 23 were replaced. Six planted bugs
broke a promise within 40 seeds. Skipping the sync of the Raft log did not: it first did so on seed 120, and on 3 of 200.

## Several writers on one mount

A model that had not written `internal/openfile` checked it through real mounts. The fault test had one writing process on
each mount, so it saw none of the save rules. It now has four, of three users; its README lists each promise with its rule.

A mount shows other processes' unsaved writes, so its reads are no linearizable register. A lock outside the mount could
keep readers and writers apart, but would hide their races. Instead a read through the mount counts as a base only if the
socket returns the same version before and after it. A live log's deadline counts only polls that find the cluster
available, because faults fill nearly the whole run.

The old test failed on the new rules, with 9 violations in 30 s: each mount's second client saved through the socket as the
same user, which no longer makes a save stale. That client now only reads those files. Saves through the same peer's socket
come from other users, or go to scenes, where they must still be refused.

The same traffic on afa10f0, for 150 s with 18 faults of workstations and full disks, gave 563 violations:

| Check | Failures on afa10f0 |
|---|---|
| Killed writers | 185 of 309 were published whole, and others in part |
| A failed save is not renamed over a good file | 10 files were empty |
| One user is not refused | 211 refusals |
| Expired locks | 14 saves under a lock shared their base with another that succeeded |
| A base outlives a restart | 8 saves after a pause did |
| Live logs | 26 appends were not committed, and 30 did not reach a follower |

All runs shared 32 cores with other work, at load averages of 50 to 340.

| Run | Product code | Calls | Violations |
|---|---|---|---|
| 30 s | 86b55ad | 19,101 | 6: a follower stayed behind |
| 150 s of workstation faults and full disks | 8ebea1a | 212,741 | 1: an empty file from a killed writer. 1 of the test's own: it waited for appends whose `close` then reported `ENOSPC`. The machine's real disk also filled up, so the cluster did not recover |
| 5 minutes, 34 faults | f71356f | 190,996 | 1: a silent overwrite |
| 10 minutes, 71 faults | 41836d4 | 405,908 | 1: a lock expired 19.5 s after its grant, during a pause of its peer; 0 when judged again |
| 5 minutes, 42 faults | b0954af | 253,787 | 0 |
| 30 s | 9d3e952 | Not kept | 1: a `mkdir` that took 4.1 s got `EEXIST`. Its evidence was deleted by mistake, but `TestKnownDirectoryIsNoAnswerDuringAnOutage` reproduced the symptom: a lookup that timed out deferred its error to a GETATTR, which `mkdir` never sends |

pjdfstest (8,798 tests) and 260,000 operations of fsx passed on 41836d4.

The rule for locks assumed that each grant renews the session, as on afa10f0. A grant now renews it only if the last renewal
is over 5 s old, so a lock can expire after 15 s. The rule was replaced: it allows an overlap from 15 s on instead of 20,
but only if a fault included the holder's peer or a ring member. The old one allowed any overlap 20 s after a request.

| Found by | Symptom | Cause |
|---|---|---|
| Fault test | A rename overwrote a colleague's save, unlisted | The process's first read of the name had raced with that save's rename. The open found its file deleted, and recorded no base |
| Fault test | A killed writer left an empty file | The kernel waits killably for the inode's lock after the reply to `OPEN`, and then sends `RELEASE` without `FLUSH`. 300 kills did not reproduce it until a `chmod` loop held that lock |
| Fault test | A reader without `fstat` never saw appends | Its second open of a log counted as a reload and bypassed the page cache, so no `GETATTR` started the checks. The first guess, a comparison that failed in an outage and was remembered as a rejection, was a second fault |
| SQLite | In WAL mode, a killed connection kept 33 of 50 commits with `synchronous=normal` and none with `off`. Other connections then failed with "locking protocol" | Its log and index were dropped as a killed writer's. They are now published, the log before the database's lock ends. A rollback journal is still dropped with its database, which is consistent |
| pjdfstest | `chmod/11.t` and `rename/10.t` failed: a file's new owner got `EPERM` | The kernel discards the attributes of a lookup that invalidates them, and checks ownership without a refresh. Such a lookup now fails with `ESTALE` once. A new inode would have lost the watches |
| Shell | `sh -c 'echo 1 >/dev/stdout' >file` left it empty | The redirection's own truncation was published last |
| vim | With `nowritebackup`, `:w!` removed a colleague's version unlisted | It was listed at the new file's first save, which vim never makes. The model test found this too |
| SQLite, vim, Emacs | False entries in `pumalo conflicts` | A persistent journal is overwritten after a read of its header. A backup withdrew the confirmation of an earlier, separate reload |
| `inotifywait` | A watch was deaf for good after one save with an open reader | Lookups preferred the newest closed inode. They now return to the oldest |

`timeout 1 command >file` empties the file if the command has written nothing, as on a local disk. ac64ce1 let a killed child
drop an inherited truncation, and was reverted: `sh -c 'sleep 100 & sleep 1; kill $!; sleep 1' 2>errors` then exited with 0 and
kept the old `errors`. The mount cannot tell the two apart, and only the second loses an acknowledged change.

One false entry remains: Python's `fileinput` moves a file aside before it reads it. If the process had read an older
version, that is listed as an overwrite.

Three tests of test/posix were changed with the rules, and each had lost a case that the rules still cover: another user's
command on the same workstation, a scene saved by the user's other process, and an unlock after the peer has learned of the
expiry from another lock. `same_workstation_test.go` has them now, and the product passed all three unchanged.

## Slices, load profiles and task views

A model that had not written them added shot loads, tasks and altered answers. A task's reads are not given to Porcupine,
because each would be concurrent with everything since the task's start. Each value gets a lifetime instead, and the
lifetimes that one task saw must overlap after its start.

| Run | Calls | Violations |
|---|---|---|
| 6 minutes, 39 faults | 220,921 | 0 |
| 16 minutes, 88 faults, on d212533 | 537,760, with 2,491 tasks, 15,694 corrupt answers and 5,604 wrong profiles | 0 |
| 20 s, planted: a view counts as current for a second | 12,590 | 5 |
| 20 s, planted: a busy view is shared although what it showed has changed | 11,885 | 7 |

The rule for locks now needs a fault that began at least 15 s before the overlap, instead of at any time up to it.

## The swarm, on starved cores

| Run, by a model that had not written the code | Calls | Violations |
|---|---|---|
| 5 minutes, 23 faults, on f207107 | 166,678 | 0 |
| 4 faults on three overloaded cores, seed 9538510498949696355, on 845e919 | 66,486 | 0, but the test failed |

In the second run all holders of some buckets were wiped, and after three minutes 66 of 416 recreated buckets were still unverified. They followed
about 40 s later. No bucket was verified during two minutes that overlap a collection of 102 s. The cause is not isolated.

## Stricter rules for locks and unlink

A lock's holder whose later change or unlock succeeded may now overlap no other holder, whatever the fault, unless its peer lost its disk. A fault of a ring minority no longer excuses an expiry. An
`unlink` may be stale only for a client that has used the name, and did not save it last. The traffic gained `chown`, export and import, and the default run a pause that expires locks.

With those rules, ten default runs and ten without faults were clean. One of the first ten lock expiries found a [false `EIO` from `link`](bugs/slow-change-is-applied-twice.md).
A 15-minute run had 597,982 calls and no violation, but only 12 faults: with over ten runnable threads for each core, one `fsck --read-data` took 141 s. The run before it had exceeded the three minutes for a
recovery at the same fault of the same seed, probably for that reason.

## An independent record on d902925

The load script and checker of an independent tester (a model) recorded 276,756 calls under faults of the ring and the peers. No save was lost, no
file read was outdated, and `fsck` was clean. The checker reported these, which were judged from the record and not repeated:

| Report | Judgement |
|---|---|
| 6 listings of a deleted snapshot | [A known issue](bugs/lagging-minority-resolves-an-old-snapshot.md) |
| One checkout is missing after its repetition | The repetition had exit code 3, and no attempt was acknowledged |
| 6 edits under a lock got `ESTALE` | Probably the [refusal of a rewrite without a read](bugs/stale-rewrite-under-a-lock-is-only-listed.md), which the checker predates |
| 5 appends and their closes got `EIO` in short outages | Their directory's quota was being exceeded. A tester traced such errors to a quota that refuses the retry of an unknown outcome |
| One `get` of a version exited 4 instead of 5 | The version was last known to be current 60 s earlier, under a retention of 40 s, so it was probably being collected |

## Other inputs for the fixes up to 0f01452

An independent tester (a model) ran the external fault cases on real mounts, six at a time on 32 overloaded cores. On 0f01452, 262 passed, and only that of [directory locks](bugs/directory-locks-are-local.md) failed.
So it was on a69f8f8 with the two fixes below, eight at a time. Beside that run, test/posix met [an older timeout](bugs/removal-times-out-beside-a-detached-change.md) once.
It then tried inputs that the fixes' author had not used, on clusters of three peers and one ring member:

| Inputs | Result |
|---|---|
| Stale open, worker thread, `truncate`, symlink, rename, unlink and `O_PATH` reopen, five times each, beside listings and reads of another link | All refused. [One variant passes](bugs/reopen-takes-the-name-of-its-threads-lookup.md) |
| A killed writer beside a link named `*.log`, by name and through `/dev/fd` | [Published after a `cat` of the link](bugs/open-takes-the-name-of-another-link.md); fixed |
| Access and default ACLs that deny a user or a group, on files, directories, links and a FIFO, in `import`, `publish` and `put` | No new entry gains a right |
| Repeated `import` and `export` after `chmod` and `chown` on either side | Right, and the source is unchanged. [`publish` is not](bugs/repeated-publish-leaves-a-directory-open.md) |
| Another cluster's `export` and `get`, also mixed in one directory | Refused |
| Eight endings of a task that replaces a `*.out` | Each death by a signal is listed. A task that handles the signal and exits is not, like any that exits with an error |
| SQLite beside a reader or a mapping, in both orders, with and without `mmap_size` | No error, and the reader keeps a valid version |
| Thirteen ways to copy over a colleague's scene | Six were unlisted. [Four are fixed](bugs/copy-over-a-scene-is-unlisted.md), and [two of `rsync` are not](bugs/rsync-over-a-scene-is-unlisted.md) |
| Four kinds of save, whose directory or its parent is moved aside | None replaces the colleague's file |
| Twelve races of two `cp` onto one log | Never empty. In three the log has both sources whole, as appends, and one `cp` got `ESTALE` |
| Spellings of 0 in five keys and a flag; `~` in `--dir` | Refused. A quoted `~` in the local path of `export` or `get` is literal, as for `cp` |
| A private move after 2,200 saves by rename and a rename | The first version is closed, by ID and by snapshot |
| A peer and a command of 62e90e5 beside new ones | The lineage is hidden and changes no comparison. A new command on an old peer reports 0 bytes, and its repeated `import --overwrite` needs `--base` |

## Data of earlier releases on 3d9249d2

An independent tester (a model) had each release write a tree on 3 members and 6 peers, and applied the same calls to a local directory. The tree had files of 14 sizes from 0 to 40 MiB around the
format's limits, a sparse file, a patched and an appended one, a directory of 5,000 files, links, owners, modes, times and an extended attribute. It also had six saves of one file, a snapshot with later
removals and a move, and conflicts. All nodes then stopped, lost their caches, and started on 3d9249d2.

At each stage a script compared the tree (4,311 entries) and the snapshot (5,026) with the local directory's attributes and SHA-256, and each version and conflict with what the earlier release had returned.
It also required the quota to refuse a write, and the checkout to be listed. One byte that was changed on purpose was found. Each release ran once.

| Release | Also written | On 3d9249d2, with `fsck --read-data` | The same after `ring encryption enable` and a stop of all nodes | Then without any whole copy |
|---|---|---|---|---|
| ee9d0c1 | | Equal, no problem | Equal, no problem | It has no archive |
| afa10f0 | | Equal, no problem | Equal, no problem | It has no archive |
| 1b1435e | A quota, a checkout, the archive | Equal, no problem | Equal, no problem | Equal |
| 62e90e5 | The same | Equal, no problem | Equal, no problem | Equal |
| d022bbe | The same, and an ACL | Equal, no problem | Equal, no problem | Equal |

A scan found the files' marker on the peers' disks before each conversion, and not after it.

| Rolling upgrade to 3d9249d2 | Load | Result |
|---|---|---|
| `TestRollingUpgrade` from 62e90e5, by restarts | 937 saves | No failed call, and all are readable after three holders are wiped |
| The same from d022bbe | 1,165 saves | The same |
| From d022bbe, by restarts of 3 members and reloads of 6 peers, and then the switch to encryption | 15 threads on three mounts: 3,439 saves by rename, overwrites that another mount reads back, 4,668 appends to one log, 4,043 increments under `flock`, and three files that stay open | No failed call and no conflict. After a restart of all nodes every file, line and count is right, and `fsck --read-data` finds no problem |

[Encryption](encryption.md#an-independent-test) has the fault runs with `-encrypt`.

## Overload, redrafts and readahead on 897db20

An independent tester (a model) ran each of these once, on 32 shared cores with a load average of 55 to 180. It found no defect in the product.
Seeds 2001-2400 of the simulation passed. The other runs used real processes.

| Load | Faults | Result |
|---|---|---|
| `bench ring` with an added phase: 200 clients, 20,000 commits and 6,600 reads a second | 16 kills and pauses of the leader, half of them with a follower | 942,716 commits, no wrong answer or error. The slowest call took 1.6 s |
| The same, with two members and a witness of 62e90e5 and a member of d022bbe | The same; each of the five members led | 939,893 commits, no wrong answer or error; 1.8 s |
| 400 clients without a rate limit: 78,000 commits and 40,000 reads a second | 12 such faults | 3.5 million commits, no wrong answer or error; 1.5 s |
| The independent record, on a build that counts 40 requests a second as many clients | 23 partitions, delays, kills and pauses | 42,268 calls. Its only report is 7 `ESTALE` for rewrites under a lock, [as intended](bugs/stale-rewrite-under-a-lock-is-only-listed.md); without faults, d022bbe had 16 and 897db20 had 20 |
| Six of its roles, with a member and a peer each of 62e90e5 and d022bbe | 25 such faults | 32,374 calls, no violation |
| 36 writers of 4 KB files on three mounts: private, contended, under a lock, under quotas, and beside a purge | 208 pauses of two holders in two runs. The second used the build above, and killed leaders | 67,836 saves and 1,605 redrafts. Each acknowledged save is one version, and the full quota holds exactly its limit. With two holders killed, every history was listed. After a purge, no node's files had the content |
| Five peers without storage in a zone of their own, each with three overlapping loads in one process. Caches of 16-64 MiB in memory and 16-256 MiB on disk | 45 pauses of holders and readers in three runs | 31 GB, no wrong byte or error. The slowest file took 5.2 s |
| The same 11 holders, with everything archived | Three disks wiped at once; in another run seven in two minutes | Reads continued, and `fsck --read-data` was clean |

Coverage counters showed that the last two reached the zone's election, the disk readahead's bound and the repair at the full rate.
One further run wiped three disks at once while 91 MiB were unarchived, a minute after its setup had wiped five. It lost one replaced version of a directory, of which no peer had a fragment.
That exceeds the guarantee, and `status` and `fsck` both reported it.

Not tested: redrafts beside earlier releases, since a cluster with nodes of 62e90e5 steered no save, and whether a redrafted save's copies are synced, which a killed process does not show.

### The existing tests that changed since d022bbe

| Test | Judgement |
|---|---|
| `TestWriteThatWaitsForHoldersBlocksNoRead`, `TestChangesWaitThroughAnOutageAndBlockNoRead` | Looser: they no longer waited for a reader's `close` before Linux 7. That is [justified on 6.1](bugs/close-waits-for-a-sync-on-older-kernels.md), but not on 6.18, where they are strict again. That version follows from the kernel's source, and only 7.3 was run |
| `TestStudioMeetsTargets` | The same bounds, on a more favorable model: it speeds up a peer's whole queue while any bucket in it is depleted, and the product only that bucket's batches. The test does not depend on that: a loss every 1,498-1,533 years without it, and 1,510-1,536 with it. The estimates for higher churn do |
| `TestPeerRestartKeepsBasesAndUnsavedWrites` | As strict. The partly read file has two pages instead of one |
| `TestDiffComparesTwoViews` | Stricter: it was an expected failure |
| The commit count of an unpacked file in `internal/openfile` | As on d022bbe, since 897db20 reverts 04f0117's code exactly |
| All others, with two of `internal/readahead` | No assertion or bound is weaker. They have new parameters or extracted helpers |

## The release's last product code

These ran once each on dc12e7a, at the same time and beside the whole test suite, on 32 cores with a load average of up to 100.

| Check | Result |
|---|---|
| `test/robustness -duration 15m` | 1,091,733 operations, no violation |
| The simulation, seeds 1-1,000 | All pass |
| 30 of 100 peers killed | All 2,450 reads succeed, the slowest in 0.4 s |
| [The independent record](promise-check.md), for 480 s: the contended directory | 410,428 events under 83 faults, no violation |
| Its general traffic | 185,344 events under 87 faults. **Its verdict is a failure**, for one `ESTALE`. Two more reports are a log's truncation, which commits at its open |

That process had read 8,764 bytes, and two other workstations then left the file at 3,457. Under a lock, and without a new read, it zeroed the first 6,000 bytes with `fallocate`. That rewrites a whole version which it had not read,
so the refusal is [the documented one](../docs/posix.md#locks). The checker's exception for such rewrites lacks `fallocate`. We changed neither the checker nor the product, and did not repeat the run.
