# A mount point while its peer is away

## Problem

A peer unmounted when it stopped, and detached its dead mount before it mounted again. The mount point was then an empty local
directory: `rsync --delete` emptied a backup, and a save went to the local disk, hidden at the next start.

## Options

| Option | Verdict |
|---|---|
| Mode 0 or `chattr +i` on the directory below | Root still lists it as empty |
| `MOVE_MOUNT_BENEATH` | Needs Linux 6.5 |
| A process that keeps the connection through restarts | It can be killed too, and the new peer would not know the kernel's inodes |
| Mount over the dead mount | The stack grows with each restart, because only its top can be removed |
| Keep the lowest dead mount, and replace the one above it | Chosen for root. Never more than two |

Only the last was built. A dead mount costs nothing to make (mount, then close the descriptor), so one is also made early in a
boot and as the first step of `peer run`, which covers a start that fails. A restored pinned mount cannot see its directory's
owner below the dead one, and reads it through a copy of the parent's mount.

## Other users

By its source, `fusermount3` cannot mount over a dead mount, and requires write and search permission on the directory. The
directory below therefore has no permissions for its owner, who is the only user served. The first version granted the two
permissions while the helper ran, which leaves a few milliseconds in which files seem absent and can be created.

Now the directory changes places with an inaccessible one, is mounted under that hidden name, and changes places back. The kernel
refuses to rename a mount point only in a namespace where it is one, so a child in a user namespace of its own does the second
exchange. Where that is not allowed, the first version's window remains.

## Stopping

Aborting the connection at once would lose the pages of mappings, and leaving it open would let a program that is ended at the
same shutdown publish half a file with its `close`. So the channel first refuses everything but WRITE, then the file system keeps
its unsaved writes, and the connection ends with the process.

## PID namespaces

Refusing every private PID namespace would refuse every container, although a container's own callers are visible. The peer
refuses only a mount point that propagates. A caller that still arrives with process ID 0, through `nsenter`, gets `EACCES`.
