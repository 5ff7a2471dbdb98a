# A lock on an outdated descriptor and a local reader of the old version cannot both succeed

- **Status:** no fix exists
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownIssuesOfTheMount` in test/posix

One process has an old version open, and another locks its own descriptor of that version. The lock fails with `ESTALE` after 10 s, or a reader that can write does.

The lock must show the current version, and the reader keep its own. Both descriptors have one kernel inode, so one size and one page cache, and a descriptor cannot change its inode.
An inode for each open would end the sharing of mappings and unsaved writes on one workstation. Bypassing the page cache does not cover mappings or `fstat`.
The lock fails, and not the reader, where that reader has a mapping or is before the end of the file: a mapping and `sendfile` read the pages without a request that
could fail, so the reader would get a mix of versions, which is worse than an error. Opening the file again succeeds.

An independent tester (a model) measured the cost of that choice: beside one idle local reader in mid-file, `flock` of an outdated descriptor fails after 10 s, and an SQLite insert gives "disk I/O error". Both worked on 1b1435e, where the reader could get a mix of versions.

A second look found no safe way to fail such a reader instead. None of these was built:

| Way | Why not |
|---|---|
| Move the pages once the reader is idle, and fail its `read` | A server whose client has stalled is idle too, and its next `sendfile` mixes the versions |
| Do so only if it has used `read` | Go's file server reads the first bytes and then uses `sendfile` on the same descriptor |
| Drop the pages after each read of the locker, so that the reader must ask | A race: the reader can use a page before it is dropped, and a mapping brings pages back |
| Let the later of the two opens bypass the page cache | It would slow every database beside any reader, and its mappings fill the cache again |

The earlier bug was a wrong answer and this one is an error, so the fix stays. SQLite databases [now avoid it](sqlite-fails-beside-an-idle-reader.md), since their connections can be told from other readers at the open.
