# Some stale saves succeed and are only listed, because a correct program makes the same calls

- **Status:** no fix exists
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownLimitsOfSaves/old_content_after_a_removal_by_a_child` and `TestKnownLimitsOfSaves/old_content_under_a_lock` in test/posix

**How it shows.** A process has read a file, a colleague saves it, and the process saves old content. In the cases below that succeeds, and `conflicts` shows the replaced version to both authors.

**Why no fix exists.** Each sends the same requests as a program that must work on a local disk and on the mount, so a refusal would fail that program too.

| The stale saver has | The correct program with the same requests |
|---|---|
| Copied the newer version to a backup | A tool that reads a file, writes a filtered copy beside it, and then rewrites the file |
| Changed bytes in place through a read-write descriptor, or only ever opened the file so | Workers that each write their own tile or status through `r+`. [Refusing it](stale-save-is-only-listed.md) failed them for ever |
| Rewritten it under a lock without a read | A lock holder that writes its process ID, after it had read the previous holder's |
| Had a child remove it, removed a tree or moved its directory away, and used the name again | A script that cleans up a job's directory, and starts the job again. [Refusing `shutil.rmtree`](reader-cannot-remove-a-file.md) was tried and undone |

A partial read and the limit of 100,000 files are in [read-is-taken-for-a-reload](read-is-taken-for-a-reload.md).
