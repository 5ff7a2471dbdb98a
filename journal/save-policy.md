# One owner for the save policy

## Problem

The ring's compare-and-swap held under every test, and the mount above it did not. On afa10f0, scripts that used the mount
as people do showed 17 faults of saving: an SQLite commit after an expired lock erased another workstation's row, a
killed program published half a file, a denied `rename` by a stranger published it too, and one user's own script was
refused. Each had the same cause. One `namespace.File` held every local writer's bytes and one base version, six locks
guarded it, and any process's lock, rename or close could publish or rebase it.

[The earlier rule](stale-saves.md) had been patched case by case. This time the policy moved into `internal/openfile`.
Nothing here was chosen for speed, so the options are compared by the cases that they get wrong. Only the chosen ones
were built unless it says otherwise.

## Whose bytes a save publishes

Processes on one workstation must share the kernel's pages, or shared mappings and SQLite break. So one view has
everybody's writes, and the question is what a commit takes from it.

| Option | Verdict |
|---|---|
| The whole view, as before | Publishes a killed or unfinished writer's bytes |
| A kernel inode for each writer | Breaks shared mappings, and `open` can ask for another inode only once |
| Each writer's ranges, read from the view | Publishes another's bytes where writes overlap, and mixes two `ftruncate(0)` saves |
| Refuse an overlapping write | Refuses one user's own programs, and two users of one WAL |
| Each writer's ranges, with a private editor once there are two writers | Chosen. One writer, the usual case, pays nothing |

The same ranges give the merge of locked ranges, and the rebase when a lock moves the view.

Strict ownership breaks SQLite's WAL: a checkpoint syncs frames that another process wrote, and a killed connection's
committed frames would leave a hole. Processes that hold a lock on the same *other* file therefore share one change set.

A killed writer on a shared descriptor cannot fail the descriptor for good. `job.sh > output` would lose everything after
its first `timeout`. The set is only marked, a later write by a live process continues it, and otherwise its release lists it.

## Who is someone else

| Option | Verdict |
|---|---|
| Walk the versions from the current one back to the base, at each check | Unbounded, and an unlink followed by a create has no link to follow |
| A log of this peer's saves | Unbounded memory |
| At each save, advance the equal bases of the same user's other processes | Chosen. It never passes a colleague's version |

The walk stays as a fallback of 64 versions, because commands on the socket advance no base. The first wrong guess was
that a path which now leads into another directory is the user's own if the file there is. A colleague can move the user's
old file into place, so that needs a directory move by the same user.

A name maps to an identity and an identity to its content, so that a save advances every hard link in constant time.

## Reload or thumbnail

The page cache hides reads. Listing every save after a second open would report each ordinary hand-over of a scene, and
accepting every one is the old fault. So an open of a colleague's newer version drops its pages, and the base is
confirmed when the READ requests of that handle cover the file. Readahead makes 64 bytes look like 16 KiB, so files of up
to 1 MiB are opened for direct I/O where the kernel can still map them (6.6). At most four opens of a version pay that.
A backup by copy reads everything too; it is recognized when the same content is saved under another name within 5 s.

## Bases across a restart

A write to a log beside the socket, in the call that changes a base. Buffering it would lose the last reads at a kill.
A mapped file would avoid the system call, but a full tmpfs is then a `SIGBUS`.

## Appends

The old view showed local appends at their local offset, and became private when the commit put them after someone
else's. `tail -f` on a writing workstation would then never see the others' lines. Now appends wait in a buffer, any read
of them commits them first, and the view is always a version. Write-only append handles bypass the page cache, so no
page has bytes at a wrong offset. Two things that this got wrong at first:

- The kernel sends no FSYNC after an `O_SYNC` write that bypasses its pages. The WRITE has to sync.
- Committing at READ is too late for a read-write descriptor. The kernel had already cut the read at the old size, so a
  process missed its own line behind a colleague's. The commit now runs at the GETATTR before the read.

`RWF_NOAPPEND` used to be read from the caller's system call. A write is now an append if its offset is a size that the
kernel can have.

Following needs a trigger without a ring read on the read path. File attributes now expire after a second, and a GETATTR
on an open file starts batched background checks for two seconds.

`tail -F` reopens the name and compares inode numbers. Moving its descriptor to a restarted log would mix versions,
failing the descriptor would break every reader of the old version, and a new identity would need write permission on the
directory. So the restarted log gets another inode number, only on a workstation that still follows the old content.

## Reusing kernel inodes

A bind mount sends no LOOKUP, so OPEN confirms the pointer itself, which is a lease hit after a lookup. Remembering that
the thread had just looked the name up would have saved that, but cannot tell one call from the next.

## Tests that changed with the rules

| Test | Change |
|---|---|
| `TestSaveThatLosesToAnyChangeIsRefusedAndKept` | Its commands had all used the first peer's socket. They now use that of their mount, and on the saving workstation the file is a scene |
| `TestStaleSavesAreRefused`, another thread | The winner saves through the other mount |
| `TestLockOfAPausedPeerExpiresAndItsSaveIsRefused` | Expects `EIO`, also from another lock call, until the file is closed |

## The model test

The oracle of `TestModel` was written from the rules, by a model that had not written the package. Every page carries the
ID of one write, so each version shows whose writes it adds and removes. The oracle sees only system calls, their results,
and what an uninvolved peer reads. A seed has about 400 calls and costs 0.3 s of CPU, mostly in the in-memory cluster.

| Fault | Found by | Fix |
|---|---|---|
| A save published another user's unsaved page, copied from the shared view | Model | Sets record which ranges another set changed later, and withdraw from those once it is saved |
| A truncating descriptor merged into another truncating save of its user: at its second save, after a link, or after an edit that shared its pages | Model | It continues its own version |
| A locked range past the end counted as changed when another peer wrote beyond it. A second lock refused the writes under the first | Model | Added zeros do not count, nor does a range before its refresh |
| An unread version was overwritten unlisted after a rename of the open file, in a log's backup rename, and after a failed first attempt | Model | A handle finds its base by identity, and `Create` lists |
| `O_RDWR\|O_APPEND` on a scene set no base, and two processes' appends to one shared a commit | Model | A base, and a buffer for each process |
| Appending to or locking a file that the same user had removed gave `ESTALE` | Model | Discarded writes are not checked |
| Mapped writes after a failed save were not listed | Model | The release lists them |
| A rename repeated until its timeout if a directory had replaced a file that the process had read | Reading, then a test | A directory has no base |
| A close could read `/proc` for old locks, and so deadlock in `execve`. A reader's rule was set without a lock | Reading; not reproduced | Both moved to the open |

Wrong guesses:

- The first fix of the first fault copied the saved bytes into the other set. That restored them after a later save had
  replaced them.
- With every program in every seed, 36 seeds exposed 15 of the 19 planted faults. With a random subset of programs for
  each seed and more frequent faults, 120 seeds exposed 18. The last, a lock that advances another process's base, needed
  descriptors that idle, and is first exposed by seed 348. The others are first exposed by seeds 0 to 43.
- 1,200 seeds without a fault of the product were not enough: the next run found three torn saves in about 1,150 other seeds.

After the last fix, seeds 0 to 1,999 passed. About 320 more passed after a later merge.

The oracle allows these, where the rules conflict or the peer cannot know:

| Case | Reason |
|---|---|
| A read or lock of a read-only descriptor fails with `ESTALE`, also for one user alone | Moving its pages would mix two versions, and P3 outranks the local disk |
| A child whose locking parent was killed is not fenced by that lock | `/proc` no longer names the parent |
| A restart between a backup rename and the following create lists nothing | Only bases are logged |
| A shell's close of a duplicate publishes the empty file if the shell has another description of it with the same flags | `/proc` does not tell them apart |
| After a process has removed a name, its next open is a first read, whatever part it reads | It has no older content of the new file |

## Three caveats that hid faults

An independent reading of the manual tried each remaining caveat.

| Caveat | Options | Chosen |
|---|---|---|
| A writer's lock moved the pages under another process's mapping, which then mixed two versions | Always wait for readers, which fails `flock` beside a `tail -f`; or wait only for mappings | The second. `/proc/*/maps` is read only when such a reader exists |
| `stat` through a bind mount of one file was a second old | No timeout, which doubles the requests of each `stat` and open; a lease watcher for each file, about 300 bytes; or a short timeout | 10 ms after a lookup, and none for a minute once the closed file is reached without one |
| Before Linux 6.6, readahead made a header read look like a reload, so a stale save was not listed | List every save after a reload; bypass the page cache, which fails `MAP_SHARED`; or refuse the readahead of the last page | The last. The kernel then requests each page that is used by itself |

Only the chosen options were built.
