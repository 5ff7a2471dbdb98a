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
| The peer passes a nameless copy of its program with a file capability | 0.2.0. The command replaces the caller's process, so nothing is forwarded or imitated. See [the next section](#the-program-that-has-the-capability) for what replaced it |

The copy accepted any plan, as a set-user-ID `bwrap` does: it only added mounts to a new slave namespace, and ended with no
capability and `no_new_privs`. Such an exec resets the stack limit and the parent-death signal, and glibc removes
`LD_LIBRARY_PATH`, so the plan carries those. A Go process cannot enter a user namespace, because it has threads;
executing `unshare` keeps the process ID, where a child would have needed signal forwarding.

A model that had not written the launcher found two plans that uncovered a directory below a mount, as systemd's
`InaccessiblePaths` makes one. `AT_FDCWD` is negative, so it passed for "no descriptor", and named a mount of the new namespace,
which was then moved away. And a recursive copy leaves out unbindable mounts. No plan is privileged any more; `TestWriteDirectoryUncoversNoDirectory` has the second case.

## The program that has the capability

Reading the code showed that 0.2.0's copy was every command of `pumalo`, the Go runtime and all libraries, with `CAP_SYS_ADMIN`
permitted and the user's arguments and environment. Only the two stages dropped it, the plan chose sources and targets, and a kept
descriptor worked until the reboot. The commit "Give the capability only to a minimal launcher" removes it.

| Option | Result |
|---|---|
| Only user namespaces | No privileged code at all. But `stat`, `ls -l`, `tar`, `rsync -a` and every check of an owner see `nobody`, supplementary groups are not listed and `chgrp` to one fails, and a site may have disabled them. Still the fallback |
| The same copy, with a guard in an early initializer | Not built. The runtime and about 120 initializers run first, and read the environment |
| A second, small Go program | Not built. `go install` makes one program, an embedded binary is opaque, and it would still have the runtime |
| The peer builds the namespace, and a tiny program calls `setns` | My first design, dropped before it was written. `setns` also needs `CAP_SYS_CHROOT`, and resets the root and the working directory. That leaves a `chroot`, and no unprivileged call restores a working directory that the user may not search, as after `sudo -u` in `/root` |
| **A tiny program calls `unshare`, and the peer mounts in the result** | The kernel translates the root and the working directory. The program receives no descriptor and no data |

The program is one function of Go assembly, which the peer copies from its own memory into an ELF file.
`internal/taskview/launcher/doc.go` lists its system calls and invariants.

The peer must know that a namespace is new, and that no set-user-ID program works in it. A secret in an unreadable file fails, because
a tracer can make the program write it out. Reading `/proc/PID/exe` and `status` is a sequence of races. But only a process with
`CAP_SYS_ADMIN` can send `SCM_CREDENTIALS` with another process ID, so the kernel vouches for one message that names the peer.

A child of the peer mounts, because the paths lead into the peer's own file systems. It takes the caller's file permissions, or
its errors would reveal private names. It starts while the caller's second stage does. The caller gets the detached mounts only
if the launcher had no effect, and then the peer never attaches them: a holder could have mounted on them in a user namespace.

0.2.0's copies cannot be told to stop, but an inode's capability can be removed. The peer's start searches `/proc` for them. It misses
a descriptor that is in flight in a socket, or that moves during the search. The package's script reaches every copy of the running
peer's launcher through that peer's own descriptor.

A model that had not written this design reviewed it by reading. The launcher's invariants held. It found these around it:

| Finding | Change |
|---|---|
| Removing a file's capability leaves it with a process that already executes the file, such as a stopped one | The peer's start kills those processes |
| A staged view has the source of the peer's mount. If its directory sorted first, it passed for the mount point, and then for an outer task, so the command ran on the live tree. The tests' mount points sort before their sockets, but `/studio` follows `/run` | `findLayout` omits staging directories |
| A staged view, of an ordinary user's peer or on Linux 5.14, never reached a private mount namespace, as that of a nested task can be | The peer copies the staged mount with `open_tree`, in a child with a user namespace unless it is root. The attacher has one kind of view |
| A write path can lead through a user's FUSE mount with `allow_other`, where the attacher outlasts a kill, and the peer's stop waited for it | The peer waits only until the request's timeout |

A second model reviewed it against the source of Linux 6.1. It confirmed that the launcher is not dumpable or traceable while it has the
capability (`commit_creds`, `cap_ptrace_access_check`), and gains none under a tracer, `no_new_privs`, a shared `fs_struct` or a foreign mount.

It found that a detached mount is itself a privilege. `move_mount` locks no flag, and a superblock of root's lacks `SB_I_NODEV`, so a caller
could clear `nodev` in its own user namespace. Only root can store a device node, but on any workstation. Reporting device number 0 in views would
have been shorter, but gives `stat` a wrong answer. The peer now passes the mount through the copier's namespace, which locks the flags.
That costs one more process start, for ordinary users without the launcher.

A nested `run --at` of an ordinary user keeps its user namespace. The launcher needs an exec that gains a capability, which `no_new_privs` forbids,
and without `no_new_privs` a set-user-ID program would run on mounts that the user has chosen.

## Ignored signals

The Go runtime replaces `SIG_IGN` with its handler for all but a few signals, and an exec then resets those to the default. It also
unblocks `SIGTERM` and others. Both happen before any initializer.

| Option | Result |
|---|---|
| `signal.Ignored` | Knows only `SIGHUP`, `SIGINT` and the signals that the runtime leaves alone |
| The parent's `/proc/PID/status` | Wrong for `exec pumalo run`, and for what a parent sets between fork and exec |
| Naming `runtime.fwdSig` and `runtime.initSigmask` in assembly | I expected the linker to check only `go:linkname`. It refuses this too, and `go install` takes no linker flag from the source |
| **Finding both in the program's symbol table** | Works unless the program is stripped, which then behaves as 0.2.0 did. `checkSignalState` fails if a Go release changes them |

`go install` and the package keep the table. `go run` strips it, but loses nothing more: `go` is a Go program too, so it passes on
only the state that the runtime leaves alone.

Later stages get both sets from the plan, because `unshare` resets `SIGCHLD`. An ignored `SIGTERM` still ends the process in the
milliseconds between a stage's runtime start and its initializer, and a blocked one until the command is executed. The first
interval is the runtime's. Catching a blocked signal and raising it again would shorten the second, but not remove it.

The runtime also discards `SIGUSR1`, `SIGALRM` and others, which were lost during the whole wait for the peer. And it ends the process on
`SIGTERM` from a handler, whose thread an exec can end first. So each stage begins by giving the terminating signals their default action.

A command line that needs the command tree, such as one with `--timeout`, also lost `SIGTERM` in 1 of 180 starts that got one at a random time:
`main` had caught it, and its context was not cancelled yet when `run` checked that. `main` now catches no signal for `run`.

## When is a view idle?

The peer must keep the superblock, so its end is no signal, and a pinned mount has no OPEN to count. Each task gets its
own mount of that superblock. A fanotify mark disappears from `fdinfo` with a mount's last reference, which covers
descriptors, mappings and working directories, but not copies of the namespace. An empty tmpfs below the view is copied
with it, and its mark covers those. A pidfd covers a command that moves into a container. Neither mark covers a container that has bound a directory
of the view without the mount below it, and outlives the command. So when a view's last task ends, the peer also reads the mount
table of every namespace in `/proc`, and counts the view's open directories. Open files need nothing, since an inode keeps its version.

That scan took 15 ms for 500 processes on a loaded machine, and the next start ran it, under the pool's mutex. It now begins when the task's process exits, without
the mutex. Only a start that needs to advance that view waits for the rest of it, after its own read of the ring.

I found no exact test. The kernel reports neither a superblock's mounts nor its reference count, and only dropping all entries shows
whether one is in use. What remains is an `O_PATH` descriptor or a working directory on a copy of the mount that no process's
namespace has any more.

## A view in use never advances

0.2.0 advanced a view that was in use if nothing that it had shown had changed, so that a new task could share it. I had argued that no
task could tell. But the first task then saw later saves and deletes of what it had not read yet: its tree was one tree, and not
that of its start. Both checkers accepted any tree up to a task's last read. Commit 3fe4f72 removes the mechanism.

With it planted again, the fault test reports 100 violations in one run of 30 s, by three rules, and
`TestTaskKeepsTheTreeOfItsStart` fails. `TestTasksSeeOneRecentTree` still passed that one run, although it now bounds the tree by the start too.

The cost is memory. Tasks of one user start 0.15 s apart and read the same 63 MiB in 1,000 files, while another peer saves an unrelated
file about 20 times a second. The page cache is from `cachestat` on each view. Slab is computed from the cached inodes, entries and
page-tree nodes with the sizes in `/proc/slabinfo`, because the machine was shared. RSS is the range of three alternating runs, and
the other figures were the same in each. All are MiB:

| Tasks | 0.2.0: peer RSS | Page cache | Slab | Now: peer RSS | Page cache | Slab |
|---|---|---|---|---|---|---|
| 1 | 147-235 | 63 | 1.7 | 147-157 | 63 | 1.7 |
| 8 | 164-240 | 63 | 1.7 | 173-201 | 502 | 13 |
| 32 | 186-242 | 63 | 1.7 | 245-252 | 2,008 | 53 |
| 32 at one snapshot | 172-182 | 63 | 1.7 | 180-208 | 63 | 1.7 |

So each further commit index costs its own copy of what the task reads, 1.7 KiB of slab for each file, and about 3 MiB and a thread in the peer.
The kernel can reclaim the pages and the slab, and the peer still caches each block once.

| Option | Result |
|---|---|
| **One file system for each commit index** | The table above |
| One for each user, with a directory for each commit index as the task's root | Not built. Files of one version would share an inode and its pages, as under `.pumalo/at`. Before Linux 6.15 the peer cannot make a detached mount of a subdirectory, and a device would no longer name one view. [Built later](shared-views.md) |
| FUSE passthrough to one shared file | Not built. It needs an OPEN request for each file, which is the round trip that views avoid |
| Never advancing | Needs no test for idleness, but the next frame took 93 ms instead of 55 (below) |

## Inside a task

| Question | Choice |
|---|---|
| `.pumalo` | A bind mount of the live mount's. Serving it from the view was my first plan, but a view has no OPEN request at which to check permissions and pin a version |
| A nested `run` without `--at` | It executes the command in the outer namespace. A second view would need the ring, and give an ordinary user a user namespace |
| Its new `--write` directory | Refused. The live mount is covered, and locked in a user namespace. 0.2.0 silently bound the outer view there |
| `pumalo get PATH` | It reads at the view's commit index, which an extended attribute gives. A mount's source cannot, since an idle view advances. Treating the view as a pinned mount would have made `put` and `publish` fail |
| Job output names | No glob tells `job.e17` from `show.e1.mp4`, whose killed writer must publish nothing. So the numbers are removed before a log pattern is matched |

Giving `*.out` the log rule includes `a.out`. A random test of one seeking writer against a local disk then found that a write at the
descriptor's last append offset was still appended after a resize and an `fsync`.

## Advancing

My first plan recorded every missing name. That is unnecessary: a missing name or a listing changes only with its
directory's version, and the B-tree diff names what to invalidate.

A feed of all changes since the last task would be 30,000 commits a second. One read of the view's own pointers is a round
trip, and it also supplies the commit index.

The random test, with 125 tasks, on three seeds each:

| Planted bug | Failed |
|---|---|
| No invalidation of a file that was saved in place | 3 of 3 |
| None of a changed name; none of a name that was missing | 3 of 3; 3 of 3 |
| None of a directory's attributes | 3 of 3 |
| Sharing although something has changed, in 0.2.0 | 3 of 3 |
| None of a listing | 0 of 3: the kernel drops it when the modification time changes. A test that restores that time now covers it |

## Permissions

[The change feed](shared-views.md#sleeping-tasks) has since replaced most of this polling.

Entries have no timeout, so a busy view polls its pointers: directories each second, files every 3 s or at 2,400 a second. It reads them at a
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

A later comparison on 32 machines gave 163 ms cold and 55 ms for the next frame with the filler, and 199 and 72 without it. So it stays.

Warm loads of pinned mounts are back at 12-14 ms, as in `afa10f0`. Their first loads are not: 683 ms against 326, with 32
mounts loading at once. Neither of my guesses was the cause: it took 703 without profiles, and 624 without preloading
today's versions of a profile's files, which commit 616618a had added and which is removed again.
