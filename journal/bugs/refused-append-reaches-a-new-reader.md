# A new reader of a log got appends that were then refused, although another had just read the file

- **Status:** fixed
- **Rank:** 2
- **Found by:** a failure of an existing test in CI
- **Test:** `TestRefusedAppendFailsOnlyItsWriter` in test/control

A log had an append that a checkout or a quota would refuse. One process read the saved bytes, and the next open then read that append too.

A read commits the pending appends that it reaches, and a refusal makes later opens show the saved version. A read through the page cache asks for whole pages, so it reached them.
Since [readers of a log bypass that cache](follower-reads-zeros-beside-another-reader.md), a read that ended at the saved size did not, and the next open shared the file's pending bytes.

Such a read now commits the appends in its last page too (`File.read` in internal/openfile/handle.go). The bug was in no release.

Cost: that read waits for the commit, as one through the page cache does.
