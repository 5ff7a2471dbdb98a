# Several fixed bugs remain at extreme sizes, on older kernels, or for files that release 0.2.0 wrote

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** none yet; each linked file names the tests of the part that is fixed

| Remaining case | Bug |
|---|---|
| An append of over 128 MiB, or through io_uring, can be split | [Torn appends](append-torn-or-misread.md) |
| Before Linux 6.15, a killed mapper's pages can be published | [Killed mappers](killed-mapper-is-published.md) |
| A version ID of a hard link that 0.2.0 made passes no check of directories | [The past of private files](past-of-private-file-stays-readable.md) |
| The child of a killed `flock` is not fenced beside another local opener of the lock file | [Heirs of a lock](earlier-opener-inherits-a-lock.md) |
| Writes fail once 128 MiB of unsaved writes on one peer cannot be stored | [No space](no-space-during-compaction.md) |
| A save goes without its always-on copy after 1-3 s | [Placement](copies-stay-in-too-few-zones.md) |
| A colleague's `log` of 300 saves by rename takes 4 s, against 0.2 s on 1b1435e | [Slow history](past-listing-of-removed-files-is-slow.md) |

An independent tester (a model) also saw `lmdb.open` fail with `ESTALE` now and then while two users on one workstation shared a database, as on 1b1435e. Its cause was not traced.

An independent tester (a model) found these by reading, and did not reproduce them:

- A former owner may read early versions of a file that was given to another user and made private, after over 32 saves by rename or 1,024 later versions (`findReplacement`, `findInitialOwner`).
- After a refused move of the working directory, a path such as `link/../cache`, where `link` leads to `.`, may reach the old parent (`followMove`).
- `hasParentBetweenRenames` holds `renameMu` during a read of the ring, which may delay renames between directories.
