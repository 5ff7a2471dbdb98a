# Some stale saves succeed and are only listed, because a correct program makes the same calls

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownLimitsOfSaves/old_content_after_a_removal_by_a_child` in test/posix

A process has read a file, a colleague saves it, and the process saves old content. In the cases below that succeeds, and `conflicts` shows the replaced version to both authors.
[A rewrite under a lock](stale-rewrite-under-a-lock-is-only-listed.md) is now refused, if the process is known to have read only an older version.

| The stale saver has | The correct program with the same requests |
|---|---|
| Copied the newer version to a backup | A tool that reads a file, writes a filtered copy beside it, and then rewrites the file |
| Changed some bytes in place through a read-write descriptor, or only ever opened the file so | Workers that each write their own tile or status through `r+`. [Refusing it](stale-save-is-only-listed.md) failed them for ever |
| Opened it read-only for a lock, and rewritten it through another descriptor | A lock holder that has never read the file. A read from cached pages sends no request |
| Had a child remove it, removed a tree or moved its directory away, and used the name again | A script that cleans up a job's directory, and starts the job again. [Refusing `shutil.rmtree`](reader-cannot-remove-a-file.md) was tried and undone |

Tried: refusing the creation of a name whose unread version a child has removed. A shell that read `status`, ran `rm status` after a worker's save, and wrote it again got `ESTALE` at each of three attempts, and no file was left.
It was not kept: the colleague's version is gone by then either way, and with no file to read, that shell can never pass the check.

A partial read and the limit of 100,000 files are in [read-is-taken-for-a-reload](read-is-taken-for-a-reload.md).
