# Saves that wait or fail

## The problem

Fault tests found three things in a ten-second outage of the ring's majority:

- `close` failed after 4 s instead of `timeout`. The ring client refuses a commit as soon as it knows the outage and a standby answers.
- The bytes of a failed save were retried from memory for ten minutes, but only if their blocks were durable. A block that found too few
  holders was dropped after 15 s, a restart lost everything, and a quota's refusal was listed nowhere.
- A waiting `mkdir` blocked `ls` and failed lookups in its directory, for up to 18 s in the measured shot load.

## Waiting

| Option | Result |
|---|---|
| Wait inside the ring client's commit | It has two slots for batches, so two waiting saves would keep `pumalo put` from being refused promptly. Batches also run on contexts of their own |
| Repeat the whole FUSE request | An exclusive create that has committed, and then meets the outage, would find its own file |
| **Repeat each transaction, as its context's `OutagePolicy` says** | `Unavailable` means that nothing was changed, so this is safe, and it covers missing holders too |

Only writes, `close` and `fsync` wait in an outage that is already older than `timeout`: their caller cannot send the data again. The
upload of an open file retries until it is closed, since the editor has given up those bytes.

## Reads beside a waiting change

The kernel holds a directory's `i_rwsem` during `MKDIR`, `CREATE`, `UNLINK`, `RENAME` and `SETATTR`. Listings and uncached lookups need it.

| Option | Result |
|---|---|
| Fail directory changes once the outage is known | Blender's two renames, and every new frame, would fail in a short outage |
| Probe the ring first, and wait outside the lock if it is silent | A round trip for each change. It misses absent holders, and the commit that is in flight when the outage begins, which a busy writer nearly always has |
| **Let the change run on, answer `ESTALE`, and wait in the repeated call's path walk** | Needs no knowledge of the cause. Costs a goroutine for each change |

Only the last was built. It rests on `retry_estale` in `fs/namei.c`, and on `fuse_permission`, which sends a `GETATTR` for a directory with
invalid attributes before any lock is taken, and returns its error. The repeated call then looks its names up again and would see its own
effect, as `EEXIST` or `ENOENT`. So that thread gets the earlier answers, with no timeout, while `/proc` shows it in the same system call.

Running `test/posix` with the delay set to 1 µs, so that nearly every change is detached, refuted two guesses:

- *The daemon sees every `ESTALE`.* The kernel makes its own when it cannot move a directory's entry, which uses up the one repetition.
  A lookup that moves a directory now marks its call.
- *The answer to a `CREATE` can be stored.* The kernel takes its size unconditionally. Other processes had opened the file and appended
  meanwhile, and appends were lost. Opens for writing now wait until that answer is delivered.

A change still keeps the kernel's lock where the kernel would not repeat the call: `fchmod`, `fchown` and `futimens` of a directory, `bind`,
`io_uring`, a call that has had `ESTALE` already, and a peer that may not read `/proc/PID/syscall`. `fsync` holds its file's lock, which
`open`, `stat` and `read` do not need, but `lseek` to a hole does. So does a direct read that meets a page which another read has locked; we first
took that for a wait in the daemon. `rename`, `link` and `unlink` wait for the file's lock while they hold the directory's.

Readers of the saved file waited in the daemon, for `editMu`. A commit changes no view while it waits, so after a second it lets readers in.
They then see pending appends at a provisional offset. If another workstation's append wins, the file diverges, because following it would
mix two versions. Showing only the committed bytes would have hidden a process's own writes from it.

That missed a write or flush that waits for memory or for its uploads while holders are absent. It now lets readers in too, and the editor has a
second lock for them, which it releases while it waits for a block.

## A directory's attributes through a descriptor

Twelve calls each changed one directory during a ten-second loss of the majority, on Linux 7.3. Readers started two seconds into it. One run:

| Call | Listing, or lookup of an absent name | Read of a known file |
|---|---|---|
| `chmod`, `chown`, `utimensat` and `setxattr` of `d`; `chmod` of `d/` and `.` | 0.0 s | 0.0 s |
| `fchmod`, `futimens`, `fsetxattr`; `chmod` of `..`, `/proc/self/fd/N` and the mount's root | 8.4-8.5 s | 0.0 s |

The kernel does repeat the last three, but their path walk need not send a request for that directory, so the second attempt waits under the lock.
The others send no request before they take it. Only an answer releases it. None of these options was built:

| Option | Why not |
|---|---|
| Answer before the commit | It acknowledges a change that can still be lost or refused, such as making a directory private |
| Fail after a second, or when an `OPENDIR` arrives | It turns a reader's delay into a writer's error, also in a short outage |
| Answer `EINTR`, so that the caller repeats | Programs do not expect it from these calls. The kernel rejects `ERESTARTSYS` in an answer |
| Give later lookups a second inode of the directory | The kernel then invalidates the old entry, which breaks `getcwd` in it, its `inotify` watches and the mounts below it. The root has no entry |

The wait stays. It ends at `timeout`, and gives no wrong answer.

## Keeping the bytes

| Option | Result |
|---|---|
| Keep the upload open | No copy, but lost at a restart. It remains for content that the spool cannot take |
| Spool only the blocks that are not durable | Garbage collection takes the others while the workstation is off |
| **Spool the whole content** | Depends on nothing in the cluster. The root block is drafted once, so listing it twice gives one record |

Two failed closes were still not listed. An empty new file was skipped if an `fsync` or a lock had met the refusal first. And appends whose
`close` had timed out waited in memory for another `timeout` in the release, so a crash of the peer lost them; that release now spools them at once.
