# A record of clients, checked against the promises

An independent tester (a model) that had written none of the code listed the promises, recorded what clients sent and got back on real processes, and checked the record. The recorder is a set of Python scripts outside the repository.
It broke two promises, and both are fixed.

## Promises and rules

| Promise | Traffic | Rule |
|---|---|---|
| An acknowledged change is visible everywhere, and never lost | Saves, renames and unlinks, read back on another mount; at the end on a peer with an empty cache | The last acknowledged state, or one with an unknown outcome; `fsck --read-data` passes |
| It has three copies and a ring majority | `locate` after a save; all but two peers with storage paused; three members paused | Three holders, judged only 8 s from any fault; no change that starts in such a pause is acknowledged in it |
| A directory's owner applies each change once | Up to 20 mounts create one temporary name exclusively again and again in one directory, and rename it | Each call has its one right result, or an unknown outcome |
| `O_EXCL` has one winner, `rename` is atomic, and partial leases are never stale | Creates, links, the three kinds of rename, unlinks and `stat` on a few shared names | Linearizable |
| No version goes back or is mixed; a refused change never appears | Edits, mappings and attributes, as three users, also under checkouts and quotas | Equal to the same calls on ext4; each attribute is a register |
| Appends are kept once, and locks exclude | Unique lines; compare-and-set on locked ranges | Each read is a prefix of the final log; one holder |
| History stays; a publish is whole; a restore replaces no concurrent save; a purge removes | Reads by version ID, commit index, time, snapshot, task and export | The recorded content |
| A reload fails no call; after a crash a save is whole or absent | Writers that hold unsaved writes for 1.5 s | No error beside a reload; the final content |
| The change feed is ordered, complete and resumable | Two followers, killed and resumed from their cursors | Replaying it gives the final listing, and each rename once |
| Copies, snapshots of a path and backups keep their tree | Generations of a directory, read back or restored later, also past retention | Equal to the local reference |
| An ACL or mode applies when its call returns | A user is revoked on the contended directory or a file, and reads at once elsewhere; a `chmod` before a creator's first save | Refused; the last mode wins |
| Peers without storage, relays and encryption change no answer | All of the above | The same rules |

The clusters have five members, seven peers with storage and 1-16 without, on one shared 32-core machine. A TCP proxy before each node stalls or delays links.
The faults are kills, pauses, reloads, two-way and one-way partitions, lost replies, slow links, and old or empty disks. They hit the directory's owner, the leader, both, a majority, or all nodes.

## Runs

| Code | Traffic | Seconds | Faults | Events | Result |
|---|---|---|---|---|---|
| 17be7278 | Contended directory, two runs | 70, 90 | 11, 4 | 67,403; 134,667 | Finding 1 |
| 17be7278 | General | 90 | 5 | 49,953 | 3 reports of documented behaviour |
| The revert of finding 1, with relays forced on | Contended | 200 | 29 | 104,108 | None |
| 897db20a | Contended, 20 mounts | 180 | 21 | 171,758 | Finding 2 |
| 947b1d3a | Contended, without faults; with faults of 22-35 s | 30, 110 | 0, 4 | 40,559; 62,268 | None. 46 name operations exceeded the search's limit |
| 947b1d3a | Contended, 16 mounts, encrypted | 480 | 81 | 611,240 | None |
| 947b1d3a | General | 480 | 90 | 242,027 | 13 reports: one known issue, and documented behaviour |

The last contended run had 35,399 renamed frames, 79,420 overwrites, 37,703 raced name operations, 317,836 events of the feed, and 268 reads of copies, snapshots and restored backups.
Two further runs ended without a check, because a fault of the recorder started a peer while its links were still stalled.

## Findings

1. **A creator's first save undid another workstation's later `chmod 0600`,** in 65 of 140 races, of which half used that mode. The change that caused it was [reverted](deferred-creates.md#why-it-was-reverted).
2. **An exchange succeeded without effect** when two other workstations changed its target during the call. d022bbe has it too. It is [fixed](bugs/rename-has-two-winners.md).
   1,560 exchanges of directories showed no such error.

The general traffic's rules were stricter than the manual. Each report was read, the rule was changed afterwards, and the same record was checked again. A developer (a model) then reviewed them. Two are looser than the manual: the fourth does not check that the process had read an older version, and the fifth does not check that one whole save won.

| Reports | Cause | The rule now |
|---|---|---|
| 5, from one call | `linkat` of a descriptor got `ENOENT` beside a local rename over the file and another workstation's rename of it: the mechanism of a [known issue](bugs/link-through-descriptor-misses-a-name.md) | Known, if the round is linearizable without such calls |
| 6 | `O_TRUNC` emptied a log, and a later write was refused. A log's truncation is committed at once | Allowed if the log is empty |
| 1 | Closing Python's `mmap` saved, before a later call of the edit was refused | Allowed for edits with a mapping |
| 3 | `ESTALE` for a rewrite under a lock by a process that had read an older version | Allowed for truncations and writes at offset 0 |
| 1 | Of overlapping truncating saves one was published whole, unlike on ext4 | Such sequences are not compared |

## The checks can fail

| Planted in the product | Reported as |
|---|---|
| Two copies instead of three | 138 blocks with two holders |
| A rename's target is always taken for unused | 6 exchanges with a wrong `ENOENT` |
| A new request ID for each attempt | 6 wrong `EEXIST`, 7 wrong `ENOENT`, 19 wrong final files |

The third was missed at first. The fault that stalled the owner's replies also stalled its stores, so it committed nothing. It now stalls only the links to peers without storage.
Each of 13 kinds of error that were planted in a contended record was reported too.

## Not checked

- Power loss: a killed process keeps its page cache. Full or corrupt disks, clock steps and mixed releases are left to test/robustness and the upgrade tests.
- Hundreds of clients. Relays were forced by a build without their threshold. The busiest peer's batches had 1-2.5 operations on average, and its log never neared the limit of 768 KiB.
- That encrypted disks have no plaintext, default ACLs, the feed's permissions, backups to S3, and Samba.
- The exit codes and the administrator's commands, except those in the traffic above.
