# Mounts that outlive the peer's process

## The problem

A render farm is never idle, and the FUSE connection died with the peer. An upgrade or a crash gave every descriptor on that machine `ENOTCONN` and every
mapping `SIGBUS`. The aims were a pause under 1 s for a reload and under 3 s after a kill, with 100,000 known inodes, for under 5% of a warm load, and never a wrong answer.

## The design

A keeper process holds each connection's descriptor and a journal in shared memory. A reload is a crash at a chosen moment: it brings the changes to rest, adds the
unsaved writes to the journal, and executes the new program. So one path resumes both, and every reload tests the crash path. docs/formats/keeper.md has the formats.

Options without a figure were rejected by reasoning, and not built.

| Question | Chosen | Rejected |
|---|---|---|
| The journal | Records that are replaced in place in a mapped `memfd`: no system call, no compaction, no file to clean up | An appended log, like the bases': a write for each lookup, open and release, and compactions. A snapshot at the reload only: nothing for a crash |
| When a writer's records are saved | Whenever a file's edit mutex is unlocked. Every reply follows that, so no call site can forget it | A call at each of the many places that change a base or a flag |
| Requests in flight | `readv` puts the first 4,608 bytes of each straight into the journal | `FUSE_NOTIFY_RESEND` needs Linux 6.9. Cloned descriptors fail the requests, and gave short reads in a prototype |
| Which of those are unanswered | A reply to the request's *interrupt* ID does nothing, and fails with `ENOENT` if the request is gone. With `EAGAIN` it also makes the kernel repeat an interrupt | A flag that is cleared after the reply. A kill in between would repeat a lock that the program has released since |
| Changes in flight at a crash | `EIO` | Recording their request IDs in the ring, to return their results. It is the next step for `mkdir` and `rename` |
| Unsaved writes at a reload | Their blocks are stored, and the change sets are encoded with the content's root | A log of the writes in tmpfs doubles each writer's memory traffic, and needs as much space as the files |
| The stamps of those blocks | The next upload inherits their hashes and epoch, and stores them again only when the epoch moves on | Copying them at the start would make the pause grow with the files |
| Replacing the program | `exec`, so the process ID stays. The new program first checks the configuration as a child, and executes the old one if it still cannot start | Two peers side by side would have to share the ports and the block store |
| The kernel's cached directories | Nothing, except one invalidation of their attributes. A lease's token belongs to the process, so the ring waits out the old leases | Waiting for 300 ms |

A killed thread that waits for another request of the mount keeps the process, with its ports and locks. The keeper therefore sends the notifications that can wait, and
fails the requests of the ending peer's own threads. It replaces the exit monitor, which aborted the connection and needed root.

The pages of a READ's reply are touched before the write, because a fault in a killed thread fails the request. Swapping or NUMA balancing can still unmap one in between.

## What the tests found

| Failure | Cause | Fix |
|---|---|---|
| Nothing ran for 30 s after a kill | The test had a file open on the mount, and started the next peer. The child closed that descriptor at its `exec`, and waited for the FLUSH. Any script that restarts its own peer would do so | After 400 ms the keeper reads the queue into the journal, and answers the closes of processes that have never written or locked. A snapshot of the process IDs would have raced with the restart |
| A save under a lock was refused as stale, about once in 30 reloads | The first guess, a lost lock, was wrong: a trace showed it held. The description's record of how much of the new version it had read was not in the journal, so the base stayed unread | It has a record |
| An unlock failed with `EIO` after a kill, in a process that had lost writes to other files | The rule was too wide. Only the writes that the unlock would have published count | The same selection as a real unlock |
| 903 of 1,000 lock waiters were served in 10 s | Each unlock of the mutex encoded every waiter's handle | A comparison of the fields that can change comes first |

## Measurements

All on a shared machine with 32 cores and Linux 7.3, whose load average was 100 to 290. Times are therefore upper bounds, and differences of a few percent do not show.

| | Result |
|---|---|
| `go test ./test/reload -run Outlive -faults 200`: 200 reloads and 200 kills at random moments | No violation in 272,000 reads and listings, 1,362 attempted saves, 5,170 rounds of directory changes and 6,774 locks. 57 increments under a lock failed with `EIO` after a kill |
| Share of the journal and the gate in the peer's CPU profile, for 110,000 warm `open`, `read`, `close` | 1.9% (0.18 of 9.44 s). It leaves out the second segment of `readv` |
| The peer's CPU time for one of those, in µs; medians of five passes, in three alternating runs | Before 90, 83, 79; after 85, 103, 87. Single passes spread from 67 to 113 |
| The same in the first pass after a start | Before 212, 212, 182; after 176, 205, 195 |
| Journal for 100,000 known files | 25 MB |
| Longest `stat` with 100,000 known files and 200 open ones, during a reload | 1.60, 1.31, 1.37 s: **over the aim**, at a load average of 218 |
| The same after `SIGKILL` and an immediate start | 1.13, 0.97, 1.44 s |

In the last of those reloads the old program took 0.24 s to stop, and the new one 0.33 s to open its store and join the overlay. The other 0.8 s restored the tables,
on one goroutine. That could overlap the start of the other services.

### The journal's cost on a quiet machine

Warm files a second, each with three failed lookups, a `stat`, an open, a read and a close. A temporary switch turned the journal off. Three runs each had the order on, off, off, on.

| Threads | With the journal: mean; range | Without | Cost |
|---|---|---|---|
| 1 | 3,311; 3,027-3,574 | 3,469; 3,252-3,652 | 4.5% |
| 8 | 16,826; 15,956-17,901 | 16,954; 16,475-17,564 | 0.8% |
| 32 | 41,556; 39,648-43,640 | 43,243; 41,101-44,670 | 3.9% |

That is within the 5%, but the ranges overlap and are wider than the margin. Nine alternating pairs on one thread of a busy machine had medians of 5,974 with it and 6,377 without, and means of 6,301 and 6,326.

## An independent test

An independent tester (a model) used programs of its own on one ring member and four peers. About 28 processes on two mounts read, listed, mapped, saved in place and by rename, appended, locked and used SQLite.
Kills came at random moments, also within a reload or a resumption.

| Test | Result |
|---|---|
| 61 reloads and 50 kills | No stale, short or mixed read of a saved file, no repeated append and no second lock holder. [Synced lines of a log were lost](bugs/sync-acknowledges-lost-appends.md) |
| 8 reloads and 69 kills after that fix | No violation, with 5,910 synced lines |
| A `chmod`, a purge, and changed links and attributes during the gap | Seen on the mount, in a pinned mount and under `.pumalo/at`; the purge also in a task |
| Stale saves; a lock that expires in the gap; a writer that is killed or closes in it | Refused, failed or listed, as documented |
| Blender 3.4 with 60 small frames, plain and in `pumalo run`, through 13 reloads and then through 13 kills | Every frame equals that of an undisturbed render. A kill within the write of a frame would fail it |
| A reload with the ring paused, or with every other node paused | It takes 3 s and 8 s. A descriptor and a small unsaved file go on |
| A missing, empty, truncated or older program; three reloads at once | The peer goes on. Of the three, one reloads and the others fail |
| Four kinds of damage to a journal; peer and keeper killed together; a start after a kill of the previous release | The peer starts and serves its mount. Records have no checksum, so damage that still decodes goes unnoticed |
| 400 files created, locked and removed, with 4 reloads | The journal stays at 40 to 44 KiB |
| SQLite in WAL mode at a kill | `synchronous=FULL` keeps every commit. `NORMAL` and `OFF` lose those since the last sync, which are listed, and the connection fails |

It also found that [unsaved attributes block a reload](bugs/new-files-attributes-block-a-reload.md), and that [a stop within one can act as a crash](bugs/stop-within-a-reload-acts-as-a-crash.md).
A peer that is not root reloads without a mount. With one it was not tested, because `/dev/fuse` was closed to other users.

## Open

- test/reload passes on Linux 6.1, in its short form. Blender was not run there, and 5.14 was not tested. Nothing here is newer than 4.20, by the kernel's source as remembered.
- A command other than `pumalo run` that starts during the pause fails, and so does a task that is just entering its namespace.
- A resumed task view is not shared or advanced, and idle views end, so the next task starts with a cold kernel cache.
- On a kernel whose FLUSH takes the inode's lock, a child still cannot close a file that has a WRITE waiting for the peer.
- A lost FORGET leaves its inode in the peer's tables until the next stop.
