# Today's permissions on past trees

`chmod 700 show` hid nothing: for 48 hours, and for good in a snapshot, everyone could read it under `.pumalo/at/`.

## Which permissions

By path alone, `mv show private/` or a rename before the `chmod` escapes. By identity alone, a save by rename escapes,
since it makes a new identity. So both apply. `chmod 700 show; rm -r show` leaves neither, so a deleted identity keeps its
last retained version's. The owner is exempt, or an accidental `chmod 000` would block the `restore` that undoes it.

A version ID has no path, and a file that moves by itself leaves no trace at its old one. I took that for a change of the
stored format, but every root already has a field for the parent, which earlier releases ignore in a file. It is now set
whenever a file receives its only name. A hard link clears it, since no single directory then guards the file. An old peer
would rename a file and leave the field wrong, which would deny permitted readers, so it is set only at format level 2.

Reads of the past must continue without a majority, so the check then uses the newer of the last known pointer and the one
that the peer saw last. The first read of an outage waits up to 3 s; a background probe spares the later ones.

## The kernel's cache

Entries of past trees were cached for ever and shared by all users, and a pinned mount has no OPEN request.

| Option | Result |
|---|---|
| Cache no entry, and enable OPEN | Not built. Exact, but each path component and each open becomes a round trip, which is what a pinned mount exists to avoid |
| Poll the pointers of all cached inodes, and invalidate | Not built. 600 idle workstations would load the ring in proportion to their caches |
| **Cache an entry only while nobody has lost access to it, with a timeout** | Costs only when used. Under `.pumalo/at/`, OPEN checks the whole path, so content is protected at once |

On a pinned mount, directories expire after 1 s and files after 30 s: directories are few, and are how a show gets locked.
That timeout was later replaced by polling while the mount is in use; see [task views](task-views.md#permissions). Entries under `.pumalo/at/` [now last 1 s](bugs/chmod-reaches-cached-past-entries-late.md).
A directory that has become restricted gets a new inode, so its cached files go with the old one. An inode of a past file
is now shared only by views that have it at the same path, because OPEN must know the path.

Ring reads of one peer for `cat` of 200 files in 10 directories of a new pinned mount, from
`pumalo_rpc_call_seconds_count`, three alternating runs. Times were not measured.

| Build | Cold | Again after 2 s |
|---|---|---|
| No check | 10, 7, 8 | 0 |
| Check | 220, 217, 219 | 1 |
| Check, with the current tree's prefetch | 18, 16, 15 | 1 |

Root needs no check, but its lookups fill the cache for everyone, so they are evaluated too.

## Absolute symlinks

A link to `/studio/library` led from a snapshot into the current tree. Rewriting it to `/studio/.pumalo/at/@N/library` would
differ for each view and each pinned mount, and `cp -a` out of a snapshot would restore links that expire. The relative form
depends only on the link's path, and is still right after such a copy.
