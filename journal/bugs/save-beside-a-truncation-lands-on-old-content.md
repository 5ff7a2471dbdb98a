# While one process rewrites a file, another's save in place is published on top of the old content

- **Status:** no fix exists
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownLimitsOfSaves/save_in_place_beside_an_unsaved_truncation` in test/posix

**How it shows.** One process truncates a file and writes. Another opens it, writes a header and closes. Until the first saves, other workstations read that header on the old content, which the writing mount never showed. [After that save](close-undoes-later-write.md) the file equals that of a local disk.

**Why no fix exists.** The second `close` must publish the header before it returns, and has three choices. On the truncated content it publishes the first process's truncation, so that a kill of that process no longer leaves the old version.
Failing or waiting breaks a program whose workers save tiles into a file that it keeps open until they exit. On the old content, each process publishes exactly its own bytes, which is the promise. One process's own descriptors are saved together.
