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

## What remains

A hold does not cover a hint when read leases are disabled, when a suspend falls within the hint's 170 ms,
or when the caller takes over 10 ms to receive it. The calls above can then still be answered from an outdated entry for the
rest of that time. All other calls are verified as before.

## Serving the last known tree

Without a ring majority a peer cannot tell a dead majority from one that commits elsewhere, so reads of the current tree
fail. `serve_last_known` answers them from the newest reachable index instead. It is off because those answers can be stale.
