# A program that reads a colleague's newer version and then saves its old content is not refused

- **Status:** no fix exists
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownLimitsOfSaves/old_content_after_a_whole_read` and `TestKnownLimitsOfSaves/old_content_after_a_partial_read` in test/posix

**How it shows.** After reading every byte, as for a checksum, the save succeeds and is not listed; the replaced version stays in history. After reading a part, or after 100,000
other files, it succeeds and is listed.

**Why no fix exists.** A program that reloads and then undoes the colleague's edit on purpose sends the same reads and writes as one that only computed a checksum. Refusing
both leaves no way to save a file that anyone else has saved. OpenUSD reloads a mapped layer by reading a part of it, and a database changes one page, so a partial read
cannot be refused either. Memory for bases has to end somewhere; beyond it the peer cannot tell a reader from `cp`, and lists the save.

**What was fixed.** A lock and an open without a read no longer count: see [stale-save-is-silent](stale-save-is-silent.md).
