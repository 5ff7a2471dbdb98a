# Overlapping tasks

A render node runs several tasks at once, and a studio commits all the time, so each task has its own commit index. Each index had a FUSE file system
of its own. Eight tasks kept eight copies of a texture, and each polled the ring for everything that it had read.

The runs are from one 32-core machine with Linux 7.3 and a load average of 50 to 130. Counts are reliable, and times only where they differ severalfold.

## One copy of the pages

| Option | Verdict |
|---|---|
| Passthrough to a sealed `memfd` | Not built. Opening without a request is a setting of the whole connection, so every small file would pay an OPEN and a RELEASE. And a purge could not reach an open file: a sealed `memfd` cannot shrink, and a truncated one would read as a short file |
| One view for several indexes, which answers each caller from its own | Not built. A directory's attributes and listing belong to its inode, and readahead has no caller |
| An overlay of each index's differences on one shared view | Not built. The differences are unknown until they are read, and it uses a stacking level that containers need |
| **A directory for each view in one file system** | Chosen. A version at one path is one inode, as under `.pumalo/at`. Nothing is added to the read path, and a purge invalidates it as before |

Eight tasks start a second apart, with a save between them, and each reads one texture of 63 MiB. The first finds 0 MiB of it cached and takes 372 ms.
The others find all 63 MiB and take 27-47 ms. That is one copy, where there were eight.

| What followed from it | Solution |
|---|---|
| Before Linux 6.15, `open_tree` copies only a mount of the caller's namespace | A thread that ends afterwards creates a namespace, and attaches the file system there. It takes 0.55 ms, against 0.8 ms for the direct call with the close of its source, so every kernel uses it. The tests of sharing also pass on 6.1 |
| A device no longer names a view | The root field of `mountinfo` does. `/.pumalo/viewN` cannot be a path of the tree |
| A file belongs to several views, so it has no commit index | Only directories have the attribute. For a bind mount of a file, commands ask another mount of the same view |
| An inode has the past permissions of its ancestors, against which a loss is judged | A file is shared only if they are equal |
| One view may have dropped a file's entry while another has not | A bit for each view. So a file system has 64 views in its life, and the next one starts with no pages |
| Profiles and readahead were those of a file system | Each view has its own. A READ belongs to the view that looked the file up last |
| Two versions would have one inode number on one device | [Only one of them has the live mount's](bugs/two-versions-in-tasks-have-one-inode-number.md) |
| An earlier release would serve every directory at one index after a reload | A new kind of record, whose connection that release ends |

Users do not share, so one user's load waits behind no other's on a connection. An unprivileged peer, and Linux 5.14, keep a file system for each task.

| Cost, three alternating runs | Before | After |
|---|---|---|
| `pumalo run -- true`, median of 150, ms | 13.2, 10.1, 11.4 | 12.4, 10.6, 12.2 |
| Eight cold tasks at once, each with its own 8,000 small files, s | 1.4, 2.9, 2.2 | 2.2, 2.2, 3.3 |
| Eight with the same 4,000, s | 0.55, 0.81, 0.75 | 1.28, 0.49, 0.68 |

The second row may be a real loss, since those tasks now share one connection and one table lock. Five more pairs, with only the sharing switched off,
gave 2.8-3.6 s on both sides, with medians of 3.0 and 3.4 s. It needs a quiet machine. After a reload, a view's tree stays
pinned until its whole file system has ended.

## Sleeping tasks

A view read every pointer each 3 to 27 s. And once any ancestor had changed, which the root soon has, it evaluated today's permissions on everything below.

| Option | Verdict |
|---|---|
| `changefeed.Read` on the shot's path | Not built. A view has no one path, and needs no names or authors |
| A waiting read of the feed | Not built. A follower that is cut off looks idle, so it would still need the leader's index each second |
| Evaluate only when the feed names something | Wrong. `mv shot other; chmod 700 other` ends with a commit on a directory that the view has never seen |
| **Each second, the leader's index and one page of the feed for all views. Whatever has changed or moved is evaluated at each check** | Chosen. The filter has 4 bytes for each distinct directory. A diff of each changed directory limits the evaluation to its changed names |

Eight sleeping tasks at different indexes, with new names in the root. Bytes a second of three ring members, with their own traffic, in one run of 12 s each:

| Names that each task has read | Before: sent; received | After | The peer's share of a core, before; after |
|---|---|---|---|
| 21 | 20,023; 15,667 | 13,514; 13,350 | 1.1%; 0.7% |
| 6,922 | 1,002,241; 343,271 | 14,242; 14,076 | 10%; 1.7% |

What remains grows with the directories, and with what has changed. A directory whose permissions have changed, or more than 4,096 of whose names have,
makes all that is below it a suspect for the rest of the task. So does one failed diff.

## A shot was too large for a view

A view tracked 65,536 identities, and a feature film's shot has about 68,000 with its directories. Such a view was never advanced, so each frame began with
an empty kernel cache. The limit is now 262,144. For 68,000 files of 1,000 bytes in 3,400 directories, in two alternating runs of four frames:

| | Frames 2 to 4, s | Of that, the start, ms | The peer's RSS, MB |
|---|---|---|---|
| Before | 2.5-5.4 | 12-19 | 1,097, 1,128 |
| After | 0.27-0.47 | 107-149 | 648, 654 |

The start compares every pointer, also for a small task that follows a large one. The feed could replace that comparison too.

## Warm files a second

A warm task makes no request, so the kernel's FUSE code is the limit. Each file costs three failed lookups, a `stat`, an `open`, a `read` and a `close`,
on paths with six names inside the tree:

| Thousand files a second | One thread | 32 threads |
|---|---|---|
| `pumalo run` | 52, 63, 65 | 789, 607, 599 |
| ext4 | 93, 91, 83 | 1,177, 1,030, 1,008 |

**That is 59-67% of ext4, and the aim was 70%.** In a profile, `fuse_permission` and what it calls take 16% of the time, and `fuse_dentry_revalidate` 8%. They run for
each name of each path, and ext4 needs neither. Only a mount without `default_permissions` would skip a part of that, and it would check no permissions.

On a quiet machine, 32 threads read 990, 974 and 1,000 thousand files a second in `pumalo run`, and 819, 799 and 859 on ext4, in three alternating runs of 2 s. **There the aim is met**, with 116-122%.
No code of that path had changed. One run at a load average of 100 gave 90%. Why ext4 is slower there than above was not traced, and one thread was not measured again.
