# Leasing a busy directory in parts

## Problem

The leader refused a directory's lease after 8 revocations in a second. Every lookup in it, and every permission check on a path through
it, then asked the ring. A lock file that changed 100 times a second above a shot made a warm load 9-12 times slower, and one reader sent the
leader 2,200-4,000 reads a second. A frame that was saved beside other writers cost 12-14 linearizable reads.

## Design

A lease on parts promises that the directory's permissions, and the entries in some of 4,096 classes of names, are the same in every version
from the granted one to the current one. So the reader keeps the old version whose blocks it has, and fetches nothing while other names
change. A transaction lists its classes, and the leader revokes only those.

| Question | Options | Chosen, and why |
|---|---|---|
| Unit at the leader | A table entry for each class; or one for each holder, with a bitmap | The bitmap, of 512 bytes. A reader of 4,000 names would otherwise take thousands of entries, and as many reads |
| Number of classes | 64; 4,096; the whole hash | 4,096. A reader of one name in a directory that gets 100 new names a second loses its lease every 41 s, against 0.6 s with 64 |
| Which classes | All at once; or those that were looked up | Those looked up, and all after 4 misses in quick succession. With all, each of 500 readers of an ancestor would be called for every change. With only the former, the first pass costs a read for each name |
| A holder of all classes that has moved on | Keep revoking; or drop it | After 16 revocations without a request it loses all. Above 500-1,000 changed names a second no class is granted |
| When parts are granted | Always; or when the pointer is refused | When it is refused. A quiet directory costs no memory, and the kernel keeps its attributes |
| When the pointer is refused | After 8 revocation rounds in each second, as before; or after 4 rounds, for as long as changes are under 125 ms apart | Both. The 8 rounds made a batcher wait for its slowest reader 8 times a second |
| Return to the whole lease | A timer; or with the renewal | The renewal names the directories in use, which adds no message |
| What counts as a permission | A list of fields; or everything but a list | Everything but what a change of entries sets, so that a new field such as an ACL is covered unless someone decides otherwise |
| A committer's own lease | Revoke it; or let it track it | It suspends the classes in flight, and then requires a version at least as new as its commit |
| Lookups by a contended directory's writers | Lease the class; or ask as before | As before. A writer looks up the name that it is about to change, so the batcher would wait for a revocation at every writer |

The rejected options were reasoned about, not built.

**A wrong guess:** the first version called a directory busy after 8 quick changes, whether or not anyone read it. A load that started within 125 ms of
a publish then got no whole lease, and a test of profiles went from under 50 ms to 106 on the fake clock. With lookups under parts it took 88 ms when all classes were
requested after 32 misses, and 72 after 4. Counting only the changes that revoke a lease removed the cause. The measurements below are of that first version unless they say otherwise.

**No format level.** Only the leader reads the lists. An older writer sends none, which revokes every part. An older leader and a standby grant
no parts, and a new term or grantor ends the session with them. On a local cluster that was upgraded from 62e90e5 in steps (two of four mounts,
then two of three members, then the third), with old and new writers, 5,528 lookups and `stat` calls after acknowledged changes gave no stale answer.

## Permission check or `stat`?

The kernel sends the same GETATTR for both, and only `stat` needs the current times and link count. So these answers have no timeout, and the peer
reads the caller's system call from `/proc`. Any call that takes a path and is not a `stat` qualifies.

A wrong guess of the plan: that this suffices. Four of a shot file's five calls are `stat` calls of something *below* the directory. Such a call
qualifies only if its text leads strictly below the directory, with no `..`, if the thread has not looked up a symlink since its last finished walk,
and if the thread's mount table has this file system at the usual mount point and nothing else on the path. Everything else asks the ring as before:

- A `stat` whose path reaches the mount through a symlink, or in a container that has it elsewhere.
- 32-bit programs, whose `stat64` has the number of `llistxattr`, and io_uring workers, which show their creator's registers.
- A caller whose `/proc/PID/syscall` the peer may not read.

One gap is left. The mount table is reread once a second. For that long after a busy directory is mounted onto a path below itself, a thread that
was already using it could get outdated times and link count from a `stat` of that path.

A GETATTR also validates the kernel's cached entries ([kernel-caching.md](kernel-caching.md)), so it needs the class of each. An ordinary
one keeps a concurrent lookup from caching an outdated entry by noticing a new version. Under parts the version does not change, so every such
GETATTR does that. This was found by reading, before any test.

## What it gains

One 32-core machine with a load average of 100-170 from other work, so the counts are firmer than the times.

A warm load of 1,000 files, each with three failed lookups, a `stat` and an open, while another mount changes a directory 100 times a second.
Medians in ms, over 5 s each:

| The changes are in | Nowhere | An ancestor | The files' directory |
|---|---|---|---|
| 62e90e5, measured earlier on a quiet machine | 90 | 805-1,078 for the two | |
| One lock file | 203; 201 | 388; 502, 401 | 413 |
| One lock file, final version | 183; 191 | 375 | 396; 372 |
| A new name each time | 232 | 447 | 381 |

So it is 1.6-2.5 times the quiet time, from 9-12. The reader made 396 ring reads in the first row's whole run of about 25 s, most of them renewals.
No round trip is left in the load, so the ratio should not grow with the network's delay; that was not measured.

Twelve mounts saved frames into one directory for 6 s, alternating three times with a build that had only this change switched off:

| For each frame | Whole leases only | With parts |
|---|---|---|
| Linearizable reads | 12.1, 11.9, 12.0 | 4.1, 4.1, 4.1 |
| Summaries from the batcher | 9.8, 9.8, 9.8 | 2.7, 2.7, 2.7 |
| Revocations | 0.32, 0.26, 0.25 | 0.02, 0.02, 0.02 |
| Frames saved | 1,163, 1,310, 1,340 | 1,501, 1,524, 1,619 |

The final version made 4.25 reads in one run. The four reads are the lookups of the temporary name (twice), the frame and the sidecar.

## The aim of 1.2 times is missed

Each path call now sends one GETATTR beside its LOOKUP: 5,000 more requests for a load of about 8,000. That alone is about 1.6 times. Reading `/proc`
takes 22% of the peer's CPU time, and a cached descriptor could save about a third of that. None of these would remove the request:

| Option | Verdict |
|---|---|
| A timeout on attributes under the permission lease | Wrong: the kernel would answer a `stat` of the directory with old times |
| The same, with only the access time invalidated, as a READDIR does, so that `stat` still asks | Wrong for a `statx` that omits the access time, as `ls -l` does. No notification invalidates part of the attributes |
| Lease the pointer again after every change | It might reach 1.2 on loopback. With a round trip of 3 ms the lease would hardly ever be held, and each change would wait for every reader |
| Leave permission checks to the peer | It reopens the holes that `default_permissions` closed |

A later run with a round trip of 3 ms, at a load average of 100, gave 126 and 187 ms with no changes, 337 with 71 changes a second in an ancestor, and 356 with those in the files' directory. So the delay adds nothing, and the request remains.

A machine that can suspend already sends that GETATTR for every directory, so there the difference should be small.

## Do the tests notice?

The simulator's scenario `busy-directory` has four peers look up and change six names and the directory's group, while they and the leader are
paused, cut off and killed. The ordinary mix of operations was tried first, and made only 7-122 reads under partial leases in a run; the scenario
makes 1,900-13,800. Planted faults, by the seeds that exposed them:

| Fault | Seeds |
|---|---|
| Keeping a revoked class | 3 of 3 |
| Leasing a class that is being changed | 3 of 3 |
| Keeping the parts when the permissions change | 3 of 3 |
| Keeping the parts across a failover | 2 of 3 |
| Using a class during the peer's own change of it | 0 of 12. Its commit must be visible to others while the reply is still on its way. `TestOwnChangeSuspendsOnlyItsClasses` arranges that, and fails with the fault |

The simulator has no kernel. `test/posix/busy_directory_test.go` covers the mount.
