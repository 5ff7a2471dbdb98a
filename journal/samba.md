# A Samba gateway

## Problem

The [save rules](save-policy.md) assume that a process is a program. smbd is a connection: it serves all programs of a machine, perhaps for
several users, and a reconnect starts another. It opens a file read-write both to read it and to overwrite it, and closes the files of a client that has vanished.

The tests of `test/samba` also ran on the program of d022bbe0. Of the first 21, 11 failed. Some of the failures:

| Case | Result on d022bbe0 |
|---|---|
| A save over a newer scene after a reconnect, and every `smbclient put` | Succeeded |
| A save in place without a base | Succeeded and was not listed: the rule for `cp` expects `O_TRUNC` or `O_WRONLY`, and smbd uses `O_RDWR` and `ftruncate` |
| A connection that drops after a write | Published the half |
| A save of a colleague's file, with its time set | Added versions by root |

Current reads, locks, checkouts, ACLs and history needed only configuration. Only the chosen options were built, unless a row says otherwise.

## Whose bases

| Option | Verdict |
|---|---|
| Each smbd's, and list every save without a base | Refuses nothing after a laptop's sleep |
| Each user's | A save from the laptop would let the desktop overwrite it unlisted |
| A `root preexec` command that registers the client | A new request, and one missing line in smb.conf loses the guarantee silently |
| One process for each user and client address, whose ID is their hash with the top bit set | Chosen. The base log and the keeper's journal store it unchanged |

A thread counts as smbd's by its name, a saved user ID of 0, and the name of its executable, because [a script can have that name](bugs/script-with-the-name-of-smbd-loses-its-writes.md). Two of 1,000 clients have the same 31-bit hash with a probability of 0.02%, and then share bases.
The wrong guess was that the process title has the address: in Samba 4.17 it is `smbd`. `/proc/net/tcp` can skip rows while sockets come and go, so the peer
duplicates the socket with `pidfd_getfd`, once for each smbd. smbd's worker threads and its exit have any user ID, so calls on a handle count as its opener's.

A client without a base may still hold a scene, so replacing or moving aside someone else's is listed, also after a partial read. Doing so for every file
would list Blender's `.blend1` at each change of author.

## When to refuse

A scene's read-write open is refused if its base is outdated. A client's bases last for days, so a program that opens read-write to load could never have reloaded.
A refusal at the close is too late, because Windows does not pass it on. So the open counts as a read, and the first write or truncation is checked against the current version.

smbd unlinks through a directory's descriptor, which the mount took for the removal of a tree. A delete followed by a rename was then listed twice and not refused.

## A dropped connection

smbd closes its socket before its client's files, so an smbd without one counts as a killed writer. It also unlocks before it closes, which would have saved; that unlock now waits for the close.
Multichannel is off, because it gives an smbd several sockets.

[One case remains](bugs/replaced-smb-session-publishes-a-partial-file.md): a session that is replaced or ended on a live socket.

| Signal | Verdict |
|---|---|
| The close comes from root | Measured: true for a disconnected share, and false for a replaced session. Nothing guarantees that a requested close never does |
| The socket has been silent, or has no unanswered request | Also true for a pipelined close behind a slow call. A wrong guess withholds a finished save, and Windows would not show that |

Neither can withhold a save, but a wrong guess that only lists the replaced version costs one entry in `pumalo conflicts`. So an independent tester (a model) made both do that: a close
as root, or after 1 s without data from the client (`TCP_INFO`). That lists a logoff, a disconnected share and a replaced session. 160 saves by `smbclient put`, ten of them of 20 MiB, listed nothing.

## What smb.conf had to change

| Fault | Fix |
|---|---|
| smbd's `fchmod` after a create gave others read access under a default ACL that denies it | `inherit acls` |
| smbd becomes root to set the time of a file that its user does not own, also 2 s after an ordinary write | In the mount: such a call is the last user's, and needs write permission. `dos filetimes = no` would fail the client's request instead |
| A refused flush was never answered | No `fruit` and no `streams_xattr` |

Both modules complete a failed `fsync` with `errno`, which smbd's event loop has set to 0, so the request stays open. Their disassembly and a watchpoint showed that.

| Option | Verdict |
|---|---|
| `aio max threads = 0`, so that the main thread makes the call | Tried. `errno` is cleared before the completion runs |
| `io_uring` or `aio_fork` above them, to take over `fsync` | They would also sync the placeholder descriptor of a stream |
| The peer resets the connection after a failed flush | Withholds the client's other unsaved files, whose closes report nothing on Windows |
| No named streams | Chosen. macOS then writes `._` files. The streams had passed their test, and can return with a Samba that answers |

`shadow_copy2` reads the names in a directory, and `.pumalo/at` lists only snapshots. So a timer creates one each hour.

## Speed

[The guide](../docs/samba.md#speed) has the figures. Requiring encryption changed a read of 512 MiB from 0.53-0.73 s to 1.00-1.11 s, and on the local disk from 0.32-0.39 s to
0.64-0.93 s (three runs each, on a loaded machine). A small create takes 12-14 ms against 1-2 ms: smbd creates with `O_EXCL`, so the name is committed before the content.
Among 10,000 entries it takes 21-32 ms against 7-10 ms, because smbd lists them for each missing name. Nothing here was optimized.
