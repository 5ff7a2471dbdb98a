# Task views

A pinned mount loaded a shot in 13 ms when warm, but a render could not use it: scenes have absolute paths, and each job
started with an empty kernel cache. `pumalo run` puts a pinned tree at the mount's own path, and keeps its caches.

## Entering a mount namespace

Only a process with `CAP_SYS_ADMIN` can create or join one.

| Option | Result |
|---|---|
| A user namespace with the caller's ID only | Safe, but every other owner reads as `nobody`. Kept for a peer that is not root's, and where the launcher has no effect |
| Root's peer maps all IDs into that namespace | Not built. The owner of a user namespace has every capability in it, so this makes any user root |
| The peer starts the command as the caller | Not built. It loses the terminal and the process tree that render managers account by, and it escapes the caller's seccomp and Landlock rules |
| **The peer passes a nameless copy of its program with a file capability** | The command replaces the caller's process, so nothing is forwarded or imitated |

The copy accepts any plan, as a set-user-ID `bwrap` does: it only adds mounts to a new slave namespace, and ends with no
capability and `no_new_privs`. Such an exec resets the stack limit and the parent-death signal, and glibc removes
`LD_LIBRARY_PATH`, so the plan carries those. A Go process cannot enter a user namespace, because it has threads;
executing `unshare` keeps the process ID, where a child would have needed signal forwarding.

A model that had not written the launcher found two plans that uncovered a directory below a mount, as systemd's
`InaccessiblePaths` makes one. `AT_FDCWD` is negative, so it passed for "no descriptor", and named a mount of the new namespace,
which was then moved away. And a recursive copy leaves out unbindable mounts. `TestNoPlanUncoversADirectory` has both.

## When is a view idle?

The peer must keep the superblock, so its end is no signal, and a pinned mount has no OPEN to count. Each task gets its
own mount of that superblock. A fanotify mark disappears from `fdinfo` with a mount's last reference, which covers
descriptors, mappings and working directories, but not copies of the namespace. An empty tmpfs below the view is copied
with it, and its mark covers those. A pidfd covers a command that moves into a container. What remains is a process that
outlives the command, in a container that bound the view without the mount below it.

## Advancing

My first plan recorded every missing name. That is unnecessary: a missing name or a listing changes only with its
directory's version, and the B-tree diff names what to invalidate. For sharing, "what the kernel has cached" is too
little: a file that a task has read and the kernel has evicted must still prevent it.

A feed of all changes since the last task would be 30,000 commits a second. One read of the view's own pointers is a round
trip, and it also supplies the commit index.

The random test, with 125 tasks, on three seeds each:

| Planted bug | Failed |
|---|---|
| No invalidation of a file that was saved in place | 3 of 3 |
| None of a changed name; none of a name that was missing | 3 of 3; 3 of 3 |
| None of a directory's attributes | 3 of 3 |
| Sharing although something has changed | 3 of 3 |
| None of a listing | 0 of 3: the kernel drops it when the modification time changes. A test that restores that time now covers it |

## Permissions

Entries have no timeout, so a busy view polls its pointers: directories each second, files every 30 s. It reads them at a
commit index, because a linearizable read would take leases that every save must revoke. Only a changed path is evaluated.
For a second after its start, a view's own permissions are today's, so a cold load needs no second read of each pointer.

Pinned mounts now do the same for 30 s after a lookup. Their directories' timeout of 1 s had made a warm load take 38 ms
instead of 13 on separate machines.

## Filling the kernel's cache

FUSE can push pages but no entries, so someone has to make the lookups. A thread of the peer must not: when the peer is
killed, that thread waits uninterruptibly for a reply, and keeps the device open. A child process makes them, on eight
threads for each batch. The filled cache then hides the task's hits, so a profile's window moves when the task reaches the
first names beyond it.

## The start

Median of 60 runs of `pumalo run -- true`, in three alternating runs on a 32-core VM where `true` alone takes 1.2-1.5 ms:

| ms | Root | Ordinary user |
|---|---|---|
| Through the command tree | 25.1, 22.4, 22.8 | 29.9, 29.4, 25.8 |
| From a package initializer | 12.2, 11.7, 11.3 | 18.5, 17.2, 15.4 |

`pumalo --version` takes 12-13 ms there, and reaching that initializer 6.3-7.4. Go orders initializers by import path, so
anything that imports `strings` runs after about 120 packages. Avoiding it and `x/sys/unix` would save perhaps 3 ms for each
exec, for hand-written system calls; not done.

## On separate machines

32 four-core peers and five ring hosts, with a round trip of 2 ms. The command was `bench shot-load --tasks --shots 8
--large-shot-files 0 --rate 3 --save-rate 20 --duration 20s --publish-interval 7s --max-file-size 32MiB`. Each time includes
both process starts, and the loader's own is 13 ms. No run had a wrong answer. There was time for only one or two runs each.

| p50/p99, ms | Cold here | First ever | Next frame | The same process on ext4 |
|---|---|---|---|---|
| `afa10f0`, ordinary mount, no process start | 463/941, with the first ever | | 257 (warm) | |
| This commit, the same way | 252/720, with the first ever | | 184 (warm) | |
| `pumalo run` | 202/435, 154/357 | 545/688, 446/628 | 56/104, 53/94 | 27/52, 26/56 |
| Without the filler | 173/427 | 378/552 | 65/122 | 24/41 |
| Without keeping idle views (9 s of traffic) | 163/342 | 404/555 | 93/237 | 24/38 |

Keeping views gains 38 ms for the next frame, and reading changed files again 10 more. For a cold load the filler's gain is
within the variation between runs there. On one machine with 32 cores, the filler and the earlier start (11 ms of it) took
the cold median from 520, 231 and 245 ms to 117, 85 and 54. So on four cores something else probably limits that load; it
was not traced. A just-published shot gains nothing (407 and 332 against 374), since no task is ahead of the others.

Warm loads of pinned mounts are back at 12-14 ms, as in `afa10f0`. Their first loads are not: 683 ms against 326, with 32
mounts loading at once. Neither of my guesses was the cause: it took 703 without profiles, and 624 without preloading
today's versions of a profile's files, which commit 616618a had added and which is removed again.
