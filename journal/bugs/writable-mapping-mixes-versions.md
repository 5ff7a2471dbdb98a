# A mapping or `sendfile` of a descriptor that can write, or has locked before, can mix two versions after another local process's lock

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_limits/mapping_of_a_writable_descriptor_mixes_no_versions_after_a_lock`

One process maps a file read-write and takes no lock. A colleague saves it, and a second local process locks its own descriptor and reads. The mapping then shows the new version, or gets `SIGBUS` for a page that nobody has read.

The lock moves the pages that [both share](lock-and-reader-share-pages.md), and it waits only for read-only descriptors that have never locked. A `read` [fails instead](lock-mixes-versions-for-a-reader.md), but a mapping and `sendfile` make no request.

Making the lock wait for every mapper that has never locked was built twice, and passed the test by holding up that lock. It breaks programs that lock correctly: of two workers that had mapped the file,
the first to lock it after a colleague's save got `ESTALE` after 10 s, instead of the lock after 0.03 s. The peer cannot tell a mapper that will lock before it reads, as with `numpy.memmap`, from one that never will.
The attempt also covers neither `sendfile` nor a process that has locked before, so it was dropped.
