# Copies within the tree

## Problem

`cp -r` on a mount makes several kernel requests and one commit for each file. An independent tester (a model) found a copy of a
sequence 160 times slower than on a local disk. The aim was 100,000 files in under 10 s, no content stored again, a copy that
appears at once, and bounded memory.

## Options

| Option | Result |
|---|---|
| Share the subtree in constant time | Not built. A root has its identity and parent, so leases, locks, quotas, purge and collection would all need copy-on-write identities |
| One transaction | Used up to 10,000 entries, and up to 90,000 into an existing directory. The ring's limit is 200,000 swaps, and all entries are in memory |
| Build under no name, and link the top | Not built. `fsck` would report the files as unreachable, the removal of orphans would delete them during the copy, and a count of usage would miss them |
| Build under a hidden name, and rename | Chosen for larger copies. Every other part of the system sees ordinary files |

The hidden directory needs an owner that can die. A ring record names it, and any peer removes it once the record is a minute old.
No clock decides about correctness: the remover renames the directory first, and the copy's last transaction looks the old name up.
The test that takes a running copy for abandoned shows that it fails and leaves nothing.

A removed part counts as history for the retention period. A copy that ran into its quota would so have filled that quota
for two days. Below a quota, a large copy therefore walks its source once before it stores anything.

A walk of a past tree skips purged names. A purge between two transactions could so have produced a copy that silently lacks
files. Listing every source in the last transaction would take 16 bytes for each file, so any purge fails a staged copy instead.

## Measurements

100,000 files in 4,151 directories of heavy-tailed sizes, 536 MiB; a quarter of the files have 20 KB and the others at most 2 KB.
Three ring members and four peers on one machine of 32 cores, whose load average was 40 to 66 from other work, so the times are noisy.

| Variant, alternately | Seconds |
|---|---|
| 10,000 entries in a transaction; the walk continues during a commit (chosen) | 4.1, 5.0 |
| The same, and the walk waits for each commit | 5.5, 5.9 |
| 25,000 entries | 4.9, 5.1 |
| 4,000 entries | 5.9, 4.0 |
| The chosen one, on peers that had not read the source | 5.8, 7.6 |
| `cp -a` within a tmpfs | 4.6 |
| `pumalo import` of the same tree | 6.6 |

The size of a transaction makes no difference that these runs can show. 10,000 delays other commits less than 25,000 does.

One copy added 241 MB to the four stores, for three copies of every root and directory. The import's content alone is 1,686 MB in three
copies. Of the 241 MB, about 180 MB are the files of up to 16 KiB, whose content is part of their root block. Sharing those would need
another version format, and would cost each read of a small file a second block.

With files of a few bytes, three peers and stores on a tmpfs, at a load average over 130, one run each on a peer that had just started:

| Files | Seconds | The peer's peak memory, from 0.24 GB |
|---|---|---|
| 104,223 | 6.0 | 0.74 GB |
| 1,042,230 | 55 | 1.45 GB |

The copy itself holds two transactions, and the hard links whose other names are still ahead. The rest of the growth was not profiled; the peer's caches and its store's index grow too.
After SIGINT of the command the staging directory was gone within 3 s, and after SIGKILL of the peer within 8 s of its restart.

## Independent test

An independent tester (a model) copied 12,001 files on a local cluster with a retention of 6 s and continuous collections: from a deleted source, from a snapshot that was deleted
during the copy, and beside a kill of the leader. Each copy was refused or matched after a restart, and `fsck` found nothing. Quotas and checkouts left no partial copy. These were single runs.
