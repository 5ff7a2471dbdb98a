# POSIX ACLs

A studio could not say that one department writes, the show reads, and a vendor reads one sequence: `setfacl` failed, and `import` dropped ACLs.
The goal was ext4's results in every interface, at no cost to a cluster without ACLs.

## Decisions

| Question | Options | Choice |
|---|---|---|
| Who checks a walk | The peer alone, without `default_permissions`; or the kernel, with `FUSE_POSIX_ACL` | The kernel. It shares cached entries between users, and opens FIFOs and a view's files without a request. Not built: the peer alone would have to give up those caches |
| Stored form | As `getxattr` returns it; or without the three entries that the mode has | Without. About a dozen places set `Root.Mode` (chmod, the three-way merges of transfers, restores). None needed a change, and a mode and an ACL can never disagree |
| Where the umask applies | In the kernel; or where the create is drafted | Where it is drafted, because only the directory's version in that transaction says whether it has a default ACL. The operation carries the masked mode and the bits that the umask cleared, so an owner of an earlier release creates the narrower mode |
| The setting | A flag in the policy's head record, which every transaction checks; or a record of its own | Its own. The head record turns on the evaluation of checkouts and quotas for every change. The setting never reverts, so a peer reads it only at a start, and before a file gains its first ACL. `Change.admit` is that one gate, which also covers the restore of a backup |
| A mount from before | Show the mode without the group's and others' bits; or refuse the file | Refuse. With a false mode, `chmod u+x` would write it back, and root's `rsync -a` would copy it |
| A transfer's entry | The full mode and the ACL; or the mode without the bits that the ACL denies, and the ACL | The second, in both directions. An earlier client or peer, and a file system without ACLs, then widen nothing |
| A source without an ACL | Exact, as `cp -a`; or inherit, as `cp -r` | Inherit. Otherwise each publish from a scratch disk would shut the vendor out of the new files. The exception is a source whose own directory has a default ACL: there the absence is deliberate |
| Who has lost access to the past | Any difference of the ACL; or an exact comparison | Exact (`acl.FindLostAccess`, linear in the entries). A "lost" bit ends the kernel's caching of that entry for every user, so adding a vendor must not count. A property test compares it with all users in all sets of groups |

Places that looked only at the mode, and now include the ACL: the merge of concurrent directory changes, past entries and their journal records, deleted holders, purged
directories, the ancestors of moved files, overwritten versions, the adoption of deferred files, recreated directories, snapshots' quotas, the advance of views, repeated walks, the
peer's own check after a change of permissions, and the mode of a copy that `get` makes. Leases in parts needed nothing: everything but a list of fields counts as a permission there.

## The kernel's copy of an ACL

The kernel drops it before each GETATTR, after each LOOKUP of a known entry, and at each invalidation. So a directory's ACL lasts as long as its attributes, under the same lease. Three races remain:

| Race | Answer |
|---|---|
| The walk has the old mode, and its GETXATTR follows `setfacl -b`. The group would get the old mask | The peer answers with the minimal ACL of the new mode |
| A GETXATTR with the old ACL overlaps a GETATTR with the new mode and a lease | For one lease period after a change that involves an ACL, attributes have no timeout |
| A LOOKUP of a new name finds a known inode, and keeps its ACL | The peer checks each open of a regular file. Special files get no attribute timeout. An `access(2)` of a regular file can still use the old ACL once |

These follow from reading the kernel's behavior. No test forces them.

## Cost

One process makes `stat`, `open`, `read` and `close` on each of 2,000 warm files of 4 KiB, as a user other than the owner. Each figure is the median of nine passes. The two clusters
alternated three times, on 32 cores at a load average of about 80, with Linux 7.3. Round trips are the caller's context switches, so they leave out the asynchronous RELEASE.

| Path | Round trips a file, without and with | Without, ms | With, ms |
|---|---|---|---|
| Absolute, in the mount | 4.1 and 7.1 | 241, 157, 239 | 353, 265, 293 |
| Relative, below the root | 4.1 and 5.1 | 218, 137, 179 | 226, 237, 213 |
| In `pumalo run` | 0 and 0 | 15.5, 18.2, 15.7 | 16.6, 16.4, 19.4 |

- **Two of the three added requests are for the mount's root.** The kernel creates that inode before INIT, and marks its ACL as never cacheable. The third is the file's own, which each LOOKUP drops.
- **Wrong guess: that tasks would pay in every walk too.** They do not, because a view is now a subdirectory of its file system, and the walk never passes the FUSE root. A view of a peer
  that is not root, and a pinned mount, still have their tree at the root. Those were not timed.
- **A directory's GETXATTR needs only the lease on its permissions,** so a busy directory should cost no ring read. That was not timed by itself.
- **Faster handlers would gain little.** Parsing and answering all three GETXATTRs is 8% of the peer's CPU time in this load. The rest of their cost is the round trip.

What stands in the way of 5 round trips for absolute paths: the live mount would have to be a subdirectory of its file system too. That changes the root field of its line in `mountinfo`, from which
released Go clients derive tree paths, and every use of node ID 1. The relative row shows what it would gain. Showing the root without group bits also avoids the request, but `stat` would then be false.

## Tests

`TestACLs` in test/posix applies random operations of five users to ext4 and to either of two mounts, and compares each errno, mode, owner and ACL. Its first long runs failed with `ESTALE` at opens for
writing: one process had read a name on one mount and replaced it on the other, which the stale-save rule refuses by design. Its names now have the descriptor-only rule.
After that, four runs of 7,000 operations had no difference. An independent tester (a model) added symlinks, hard links, writes and set-ID bits, which found [two differences](bugs/set-group-id-differs-from-ext4.md).

Wrong guess: that a start could simply wait 5 s for the setting. That made every start during an outage of the ring 5 s slower, also without ACLs. A peer now asks only a ring that has a leader.
