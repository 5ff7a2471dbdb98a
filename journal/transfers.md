# Import, export and publish

A studio moves 20 million files in. One transaction per file costs two sequential syncs each, and the files of one
directory conflict with each other. `publish` also needs many files in one transaction. So `publish`, `import` and
`restore` share one batch writer, `internal/bulk`.

Figures are from a local cluster of 5 ring members and 8 peers on one 32-core VM with one disk. Other builds and
benchmarks shared it (load average 55 to 190), so only large differences mean anything.

## Batches commit in order

Consecutive depth-first batches share their open directories, so parallel commits would conflict. An import commits
in order, while the scan and the content of the next batches run ahead. Metadata goes first, and the peer answers
with the files it needs, which makes a repetition a resumption without a state file.

200,000 files of 100 to 900 random bytes, 100 per directory, alternating builds, in seconds:

| Change, each by itself | First series | Second series |
|---|---|---|
| 4,096 entries per batch, roots stored serially | 6.7, 4.8, 8.4 | 7.1, 8.8, 7.3, 7.4, 6.7 |
| 16,384 entries per batch | 5.9, 10.0, 7.8 | |
| **Roots stored by 8 goroutines** | 5.0, 9.8, 6.7 | 6.6, 6.1, 6.0, 5.4, 5.3 |
| Both | 4.5, 8.4, 8.7 | |

A profile put 1.12 s of the commit path's 1.34 s of CPU time in storing roots one by one. The first series was
noise. In the second, at a steadier load, storing them in parallel won every pair, by 18% at the median. Larger batches
showed no gain, hold four times the inline content in memory, and were dropped.

The rate held as the tree grew: five such imports into one cluster took 7.0, 6.1, 6.1, 8.1 and 7.6 s. Four more at
once, through four peers, took 16.7 s (48,000 files/s). The peer's live heap was 1.07 GB after one million files and
1.03 GB after two million, most of it the 768 MiB cache. Its peak resident size was 2.3 GB.

A 1 GiB file imported in 1.9 to 3.8 s. Writing three synced copies of it with `dd` took 5.5 s in one run, so the
shared disk is the limit there. Exporting the 200,000 files took 6 to 21 s, and 90% or more of the client's CPU time was
in the kernel. `cp -a` of that tree took 19.7 s in one run.

## Starvation in a busy directory

This was the worst gap, and no throughput test showed it. With one other process creating a file in the parent
directory every 20 ms, neither a publish nor an import of 10,000 files committed within a 10 s timeout. Each conflict
built, hashed and replicated every root again, which took longer than the gap between the other commits.

| Option | Result |
|---|---|
| Create the top directory first | Not built: an empty shot would be visible, and an existing busy directory still starves |
| Commit the subtree unattached, then link it | Not built: a crash between the two leaks the subtree |
| **Merge: rewrite only the conflicting directories** | 0.5 to 1.1 s. Against a writer that never pauses, 0.5 to 4.1 s (six runs each) |

A merge requires that the directory's permissions, and every name that the change looked up, are unchanged. It is
still optimistic: a directory that many writers saturate has not been tried, and can outrun it.

## Directories that span batches

A read-only directory must stay writable until its last entry arrives, and adding an entry changes its modification
time. A resumed transfer has to finish such directories, but must not `chmod` one that existed before. Import marks
its own with an extended attribute that users cannot see. Export cannot rely on extended attributes, and uses mode 01700.
