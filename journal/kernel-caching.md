# What the kernel may cache

## Problem

A shot load is mostly path walks: each file costs a `stat`, three failed lookups and an open, six directories deep. With
every timeout at zero, each of those calls is seven FUSE round trips. With any timeout on a file, the kernel answers
without the daemon, also while the daemon is paused or the machine has just resumed, and that breaks P1.

## Options

| Option | Requests for a `stat` at depth 6 | Verdict |
|---|---|---|
| No caching | 7 | Correct, and slow |
| Timeouts, with invalidation when a lease is revoked | 0 | Wrong: a paused daemon cannot invalidate, and its lease expires while the kernel keeps answering |
| Directory entries as hints, verified on the last component | 1 | Chosen |

Only the third was built. The counts follow from the kernel's path walk.

## Details that the first design got wrong

- **One `ESTALE` for each thread is not enough.** `fuse_dentry_revalidate` treats an error as "entry invalid" and sends a
  second LOOKUP within the same walk. Only the error of that second request restarts the walk. The daemon therefore records
  which names the kernel may have cached, and answers `ESTALE` twice for those.
- **The kernel does not repeat every call after `ESTALE`.** `mkdir`, `mknod`, `symlink` and `link` return the error of the
  new name's lookup to the caller, which a stress test showed for `mkdir`. The daemon recognizes that lookup from the
  thread's system call in `/proc`, answers `ENOENT`, and gives the `ESTALE` to the creating request, which is repeated.
- **A working directory in a moved tree looks exactly like a stale hint.** The request names the same inode in both cases.
  The daemon answers `ESTALE` first. If the thread comes back, it stops renewing the hint, waits until the hint has expired,
  and answers. A process inside a directory that another workstation renames stalls once, for at most 1.5 s.
- **Hints cannot expire by the clock.** A request can use a hint, and then wait in the queue while the daemon is stopped.
  Hints expire by a tick count that a pause advances by one.
- **Checking search permission along the hints is not enough.** `open(O_PATH)` of a hinted directory sends no request, so a
  user could get a descriptor below a private directory while its owner kept the hints alive. An entry is now cached only
  if everyone who can reach its directory may search it. That holds for mode 0755, and for a 2770 tree with one group and
  owner below its top.
- **`default_permissions` would undo the gain.** With it the kernel asks for the attributes of every component.
- **Two overlapping LOOKUP replies can leave the older attributes in the kernel**, which keeps the first to arrive. When a
  lookup finds newer attributes for a known inode, the daemon invalidates that inode's attributes before it replies.

## Files

Each content version has its own kernel inode. Its pages never need invalidation, a descriptor or mapping keeps its
version, and `fstat` needs no request. A change of attributes keeps the inode and its pages.

A truncating open of a file that local readers hold gets `ESTALE`. The kernel's second walk gets an inode that is reserved
for that thread, because a shared one could be opened by another reader in between.

Taking a lock is the one case in which an inode changes its version. The kernel computes `O_APPEND` offsets from its cached
size even after an invalidation, so the daemon also stores the last byte of the new version, which raises that size.

## Calls that send no request

The first version kept hints for one second, on the belief that every call reaches the daemon. Some do not: `open(O_PATH)`
of the directory itself, which `cp` and `mv` use for their target, and calls that fail on a directory, such as `unlink`,
`readlink` and a writing `open`. After `rmdir A/d`, `echo > B/d` failed with `EISDIR`.

| Option | Verdict |
|---|---|
| Expire the entry by a notification when its lease is revoked | The notifying thread waits uninterruptibly for the directory's lock. If the daemon is killed meanwhile, that thread keeps the connection open, and the lock's holder never gets its reply |
| `FUSE_NOTIFY_INC_EPOCH` | Drops every entry of the mount, and with them the page cache |
| Every directory rename or removal sleeps for one hint timeout | Minutes for `rm -r` |
| Delay the acknowledgement of any revocation of a hinted directory | Delays every create in a directory that others read |
| A separate lease on the directory's name, held while the hint lives | Chosen |

Only the last was built. Hints now last at most 170 ms. Moving or removing a directory waits at most 200 ms, and only if
another workstation has just walked through it.

## Permission checks by the kernel

The sections above describe the first release. Without `default_permissions` the kernel allows whatever it does not ask about: any
user could watch a private directory, and the kernel even clears the sticky bit that `fs.protected_*` tests. FIFOs, and the two
special cases of `ESTALE`, depended on reading the caller's system call and memory, which failed open. A lookup cannot tell an open
from a `stat`, so no design without that option closes these.

Requests for one shot load: the difference between a 21 s and a 1 s run of `bench shot-load --shots 4 --large-shot-files 0 --rate 2
--publish-interval 0 --save-rate 5 --max-file-size 1MiB` on two mounts, over its 36 further loads. One run each.

| Design | Requests | Commit |
|---|---|---|
| The daemon checks permissions | 2,257 | `1fb81a6` |
| `default_permissions`, with no timeout on a directory's attributes | 12,855 | `d43855e`, with `leaseAttributes` returning 0 |
| The attributes are cached under the read lease | 2,399 | `d43855e` |
| And an entry is cached from its first lookup, before its name is leased (chosen) | 2,345 | `3981550` |

Invalidating attributes takes no lock, unlike invalidating an entry, so a revocation is acknowledged at once and delays no create.
Each request is also cheaper, since a LOOKUP no longer verifies a path or reads `/proc`. Times are p50/p99 in ms of all loads on 8
mounts, alternating on an idle 32-core machine, with no wrong answer:

| Design | Peers | The daemon checks | The design |
|---|---|---|---|
| Third row | 64, on a contended host | 260/458, 190/312, 183/294 | 263/552, 243/489, 215/529 |
| Fourth row | 16 | 245/383, 205/314, 188/306, 174/283 | 200/291, 175/277, 183/283, 186/277 |
| Third row, with other changes (`41e269a` against `afa10f0`) | 64 | 255/406, 205/302, 202/345 | 203/314, 235/362, 219/351 |

The first line's p99 was not explained, and did not recur. A create sends about three more GETATTRs: one thread made 183, 169 and
180 creates/s before and 191, 176 and 193 after, and 500 threads in one directory 478, 844 and 847 before and 766, 845 and 685 after.
In a contended directory each of those GETATTRs needs the ring, which was not measured with a real round trip.

- **The permission check replaces the verification.** An entry can become wrong only if its parent changes, which drops the
  parent's attributes, so a GETATTR precedes every use of a wrong entry. It waits until that entry has expired. No `ESTALE` is needed,
  so `mkdir` and `fstat` need no special case.
- **An entry's timeout starts when the caller runs again**, not at the reply. The thread's next request proves that it has;
  without one, the daemon assumes 1.5 s.
- **A wrong guess: that a GETATTR which waits for a valid entry waits at most one timeout.** If it had read a version older than
  the entry, others kept renewing the entry, and one wait took 550 ms. It now reads the directory again while it waits.
- **The kernel checks ownership without refreshing attributes** (`chmod`, sticky directories). A `chown` of a directory therefore
  waits for the holds on its name, like a move.
- **An error from revalidating an entry detaches it** on 6.1. A failed lookup of a known directory succeeds with no timeouts, and
  its error goes to the GETATTR that follows.
- **One inode for each directory** lets the kernel move its entry, and `getcwd` with it. The kernel refuses that move below the directory
  itself, while the old parent is locked, and during any rename between directories. The lookup waits for a RENAME that has reached the
  daemon; the other cases get a new inode, and `getcwd` then does not follow.
- **Attributes in LOOKUP replies** would save most of the remaining GETATTRs, 3% of the requests. It was not built: the kernel ignores
  an invalidation of an inode that it has not yet created, and a `stat` of a directory would leave its reply unconfirmed.

The cost is that `stat` and `access` of a directory can now be answered without a request. Their timeout ends before the lease, so
a paused daemon is safe. Kernel timeouts stop during a suspend, however, so if the kernel runs for less than 170 ms between freezing
and thawing its processes, such an answer can be stale for the rest of that time. Lookups and listings verify their path after a pause.
A machine that can suspend [therefore went back to the second row](bugs/directory-attributes-outlast-a-suspend.md).

## Serving the last known tree

Without a ring majority a peer cannot tell a dead majority from one that commits elsewhere, so reads of the current tree
failed. `serve_last_known` answered them from the newest reachable index instead, and was off because those answers can be stale.
[Witnesses](witnesses.md) replaced it; d22556c is the last commit that has it.

## Watches of a file with several inodes

An `inotify` watch belongs to one kernel inode. A save beside an open reader goes through a second inode, so a watch of the file
missed it. A watch of the directory never did.

| Option | Verdict |
|---|---|
| Give the writer the watched inode, with direct I/O | Not built. The inode has one size, so the truncation would end the reader's mapping |
| A FUSE notification | There is none that raises `IN_MODIFY` or `IN_CLOSE_WRITE` |
| The daemon makes the calls of a save on the other inodes, through the file's own name | Not built. It would unhash the writer's entry, and directory watches would get each event twice |
| The same through a name in `.pumalo` that only its own thread finds | Built. It runs in the background, and only for a file that has several inodes |
