# The stale-save rule against real tools

## Problem

An artist's application reads a scene, closes it, and saves an hour later by temporary file and rename. A check on the
open descriptor sees nothing wrong. The mount therefore remembers, for each process and name, the content last read: its
base. That is a guess about intent, so it can miss a lost update or refuse a correct save. Both were looked for by running
real programs on two mounts (`test/applications`), and by turning each suspicion from reading the code into a test
(`test/posix`).

pjdfstest and a million fsx operations found none of the faults below. Each needs two descriptors, processes or
workstations, or a comparison that those suites do not make.

## What tools did under the first rule

| Tool | Observed | Options | Chosen |
|---|---|---|---|
| Blender 3.4, stale save | Refused as it moves the old scene away, with or without backups | | No change |
| OpenUSD 25.11, `maketx`, `oiiotool`, rsync, tar, vim, `sed -i` | No false refusal. USD's stale `Save` is refused | | No change |
| git | 2 of 8 workflows failed, both at `--autostash`: "could not write index". The parent reads the index, its child `git stash create` rewrites it, and the parent overwrites that | Count a child's save as its parent's, which lets every script overwrite its tools' work and misses a `git status` from an editor. Exempt every rename from `X.lock`. Exempt the one name | `index` has the descriptor-only rule. 8 of 8 pass |
| Blender on 8 mounts, 96 frames | 2 of 8 renderers quit. Two claim one frame; the later touches the placeholder with `fopen("r+b")`, which counted as a read, and its write of the frame was refused | Exempt image formats, which drops the check for texture painters. Ignore `O_RDWR` on an empty file | The second. All 8 finish; in one run 4 frames were also refused at `close`, which Blender ignores |
| `(flock 9; ...) 9>file` | 20 of 40 increments ran. The truncation waits for the lock unsaved, and is stale once the holder saves its own. The failed `flock` also kept the lock | Save the truncation before waiting, which makes the holder stale instead. Apply it to the version that is current under the lock | The second, for a process that never read the file. Truncating an empty file makes nobody stale. 40 of 40 |
| A shell that sources a file, runs `sed -i`, and overwrites it | Refused | | Kept: it does discard what sed wrote |
| One process saving through two hard links | Refused its own save | | A save advances the process's bases under all names |

Only the chosen options were built.

## Lost updates that the first rule missed

- **Between Blender's two renames** the scene's name is free, and the saver had forgotten its base when it renamed the scene
  away. A save from another workstation in that gap was overwritten. The base now stays while the process has a temporary
  file named after the scene. Keeping it always would refuse a script that deletes a layer that its child keeps writing.
- **The temporary file was the one that the process wrote last**, so another thread's write hid it. It is now tracked for
  each directory.
- **One of 300 appends was lost** in the stress test. The mount chose the offset, a lock by another thread moved the file to
  a longer version, and the write landed on that version's last line. The offset is now chosen under the file's mutex.

## Locks and other readers

A lock moves its inode to the current version, and with it every process that shares the inode's pages. For a reader that
takes no locks, that mixes two versions. Refusing every such lock would let one `tail -f` stop a logger, so a file that is
open for writing still moves: its readers see its writes anyway. On a file with only readers, the lock waits 10 s for them
and then fails. An unbounded wait would deadlock a script that itself holds the file open.

## SQLite in WAL mode

Connections share a mapped `-shm` file and hold only a shared lock on the database. Across mounts the tests ended in "disk
I/O error". By reasoning there is also a silent case: a reader with an old `-wal` descriptor closes last, checkpoints its
view, and deletes the log.

| Option | Verdict |
|---|---|
| Document it, as for NFS | Leaves the silent case |
| Make `-shm` or `-wal` exclusive to a workstation | Too late: by then the connection holds a version of the database that a checkpoint elsewhere can outdate |
| Read the header at SQLite's first lock, and make a WAL database exclusive to one kernel inode | Chosen. Four writers on two mounts, with `VACUUM`, keep 60 of 60 rows |

A failed save corrupted such a database for good. With `synchronous=normal` the log's frames are unsaved until a checkpoint. When a quota refused
them, a new connection got the log's saved version, but shared the index that still named the lost frames, and checkpointed other bytes in their place.

| Option | Verdict |
|---|---|
| Let new connections share the failed view of the log | Their synced commits would follow a gap in the saved log, where recovery stops |
| Treat the database's lock as lost | It fences every other save of the process too, such as an artist's scene |
| Fail the writes of all connections to the three files, and make new ones busy until those have closed | Chosen. The next connection recovers as after a power loss |

The test of that found half of a transaction in the next connection. We had assumed that the kernel drops the pages of a write that fails; Linux 7.3
keeps them. A failed write now invalidates them.

With `synchronous=off` the database and the log are saved by two commits at the close, and a failure between them is SQLite's own power-loss case.

## Which close saves

- Closing an idle writable descriptor, as `touch` does, published another process's partial save. A close now saves only if
  its handle truncated or wrote, or a mapping did.
- RELEASE is queued before the next OPEN, and the wrong guess was that it is also handled first. In round 55 of a loop, a
  closed writer still counted as open, so a truncation reached a reader's inode. Where that matters, the mount now waits up
  to one second for the RELEASE of a handle that was just closed.
- A child's `exec` still published its parent's partial save in about one run in five of a test. The wrong guess was the
  one-second limit on the search in `/proc`; lifting it changed nothing. The child had inherited the descriptor of the
  parent's *previous* save. A handle now counts as idle again once its own changes are saved, and that is checked again
  after the search, during which the parent can finish one save and start the next.
- The commit replaced the `ctime` that `fstat` had shown before `close`. git stores that value. It is now kept.
