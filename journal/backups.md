# Backups

## Problem

Every copy was in one building. A nightly `export` reread everything, and lost snapshots and quotas. The aims were ten changes among a million files in under 5 s,
a first backup and a restore as fast as restic's, and bounded memory at ten million.

## Options

Only the chosen ones were built, so the others have no measurements.

| Question | Option | Verdict |
|---|---|---|
| Process | The peer writes the destination | It would open paths and hold the key and S3 credentials for a caller, and `verify` would need a cluster |
| | The command does, and the peer only lists, fetches and drafts | Chosen |
| Tree | The cluster's directory blocks, and a table from identity to version | Identities are random, so 10,000 changes touch every page of the table. Purged names would stay, and naming a damaged file needs a walk anyway |
| | A hash tree of listings that have version IDs | Chosen. A listing needs only pointers, so one goroutine can walk ahead of those that read files. Without the feed, an unchanged file still costs no block |
| Walk | A goroutine for each subtree | Neighbors in a segment would be from 16 subtrees, and a restore would read each segment many times |
| | One in depth-first order, with 16 siblings listed ahead | Chosen |
| Encryption | One age file for each pack, with random access | A request for each 64 KiB, or a second cache. No compression across small files |
| | One age file for each segment of 1 MiB | Chosen. The header of a post-quantum key has about 1.6 KB |
| Index | A Go map | Grows with the destination |
| | A hash table in a mapped temporary file | Chosen. The kernel can evict it. Every run still reads 16 bytes for each block |
| Resuming | Periodic index objects | Loses the packs since the last, and a lost index loses backups |
| | A trailer in each pack | Chosen |
| Snapshots | Restore each beside the tree | They would be copies, with other paths |
| | Replay them as deletions and creations | A file that had since moved to a private directory would be readable in the snapshot, because today's permissions follow identities |
| | Replay them with derived identities, through a directory of displaced entries | Chosen. It also makes each batch repeatable, which is how a restore resumes |
| Visibility | Build under a hidden name and rename, as `cp` does | The snapshots would have the hidden name, and `/` cannot be renamed |
| | Build in place, behind mode 0700 | Chosen. A snapshot's own mode is in a hidden attribute; see [the bug](bugs/backup-restore-reopens-revoked-files.md) |

The `bulk` package was not used for the batches. It gives every file a new random identity, has no move, and commits a tree's batches in sequence.

Three findings came from reading rather than from tests. fileblob syncs nothing, and its listing takes an unreadable directory for an empty one, after which a prune would delete every pack.
A purge changes past trees without a row in the feed, so reusing a snapshot's tree would have carried purged content into every later backup. And age does not authenticate the writer.

## Results

One machine with 32 cores, at a load average of 60 to 160 from other work, with raised priority for both programs. Three ring members and three peers had their data on a tmpfs, as had restic's
restores. restic is 0.14.0 with its defaults, and read a local copy from the page cache. The times are of whole commands. Files are a quarter compressible, in directories of heavy-tailed sizes.

| Seconds | Pumalo: first backup | restic | Pumalo: restore | restic |
|---|---|---|---|---|
| 1,000,000 files, 286 MiB; once each, not alternately | 6.3 | 107 | 19.5 | 68 |
| 150,000 files, 43 MiB; alternately | 1.8, 1.6, 1.3 | 13.3, 13.9, 15.4 | 3.2, 4.4, 4.9 | 11.4, 10.8, 10.8 |
| 9,000 files of 20 KB to 200 MB, 1.9 GiB; alternately | 3.0, 3.1, 2.8 | 6.2, 5.3, 5.7 | 4.7, 3.3, 2.2 | 4.9, 4.3, 4.9 |

The comparison favors Pumalo in that its peer had every block locally, and restic in that a restore writes one copy and not three. Ten changes among the million took 0.38, 0.40 and 0.37 s, and added 130 KiB.
`verify` took 5.0 s. The command's CPU time was 10 s for the first backup of the million, and 9.6 s for their restore, so that mostly waits for the peer's commits. No profile by phase was made.

The machine had no space for a cluster of ten million files. So the real command ran against a generated peer, which made up the tree and discarded restores. That says nothing of a peer's memory.

| Peak anonymous memory, and all resident memory, in MiB | 1,000,000 files | 10,000,000 |
|---|---|---|
| First backup | 192, 284 | 225, 975 |
| Backup without a change | 49, 119 (0.25 s) | 56, 473 (3.6 s) |
| Restore | 78, 151 | 101, 520 |
| Verify | 176, 245 | 193, 610 |
| Prune | 78, 204 | 426, 845 |

The difference is mostly the mapped table. A wrong guess was that 16 MiB bounds a pack's index: with tiny files it had 180,000 keys, and 16 concurrent reads of those took `verify` to 1,009 MiB and `prune` to 669.
A limit of 32,768 blocks, with smaller index objects, gave the figures above. The large files took up to 420 MiB.

## What the libraries cost other commands

The first version used gocloud.dev, which imports gRPC, whose debug page uses `html/template`. That kept the linker from removing any unused method, also those of S3's client. The build tag `grpcnotrace` omitted the page.
The destinations now call `os` and the S3 client directly, which needs [no tag](node-memory.md#the-programs-own-pages). The figures here are from before that.

| | Without backups | With | With the tag |
|---|---|---|---|
| Binary with debug information, MB | 65 | 95 | 73 |
| `pumalo version`, median CPU ms of 100 alternating runs | 14.4 | 17.1 | 16.0 |
| `pumalo run -- true`, the same | 10.9 | 10.9 | |
| Idle peer, median of eight: resident MiB; of those, anonymous | 54; 23 | 62; 23 | 59; 24 |

A peer's growth is pages of the binary, which all processes of a machine share. `version` first took 24 ms instead of 16. The initializers of the SDK looked guilty, but the time was a garbage collection that their
700 KB of allocations started. Suspending the collector during initialization gained nothing, because it ran right afterwards. Package `startup` instead doubles its first trigger, which by itself gave 17 ms.

## Independent test

An independent tester (a model) changed a tree at random through two mounts and the commands, with over 20 kinds of operation, and three concurrent writers during a third of the backups. It restored each backup and snapshot into a new cluster,
and compared it with the tree at its commit. Some runs had a retention of 10 s, or killed the restore and its peer repeatedly. No run showed a difference, while a planted omission of ancestors from the feed's delta gave 124. Reading as an ordinary user did find
[an exposure](bugs/backup-restore-reopens-revoked-files.md) and [a false denial](bugs/backup-restore-hides-deleted-files-from-users.md).

In one run on a loaded machine, a directory of 200,000 tiny files took 2.2 s to back up, 0.8 s after one change, and 8.6 s to restore. After the S3 server was killed, `create` failed within 11 s and `restore` within 5 s, and both resumed.

## What remains

- Each run loads the whole index: 3.6 s at ten million blocks, and minutes at 100 TB. A local cache of the table would remove that.
- The commits of one directory's files are sequential, so a restore of a huge flat directory is slower than of a tree.
- S3 was tested only on loopback. `prune` and the last part of `verify` read metadata one segment at a time, which a distant server will show.
- Using the S3 client without gocloud.dev would drop gRPC and OpenTelemetry, and the need for the tag.
