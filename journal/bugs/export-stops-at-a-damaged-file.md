# `export` stops with exit code 4 at the first file that has a lost block, instead of naming it and copying the rest

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestExportContinuesAfterAFileWithALostBlock` in test/storage

The error names the file. A repeated export resumes once the files that `fsck` lists are removed or repaired.

A read reports a lost block and an outage with the same kind of error, and an export must stop in an outage. A fix needs that difference in the reply to a read. There was no time to try one.
