# After many saves, earlier versions stayed readable although the file had become private

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model), by reading
- **Test:** `TestFormerOwnerLosesThePastOfAFileThatWasSavedOften`, `TestMoveIntoAPrivateDirectoryCoversManySavesByRename`, `TestChecksOfAllReplacedFilesReadEachReplacementOnce` in internal/namespace

`findReplacement` followed 32 saves by rename, and then skipped to the file that has the name now. That could skip a `chown`, so the former owner kept their exemption, or a move into a private directory.
`findInitialOwner` stopped after 1,024 versions, and took the new owner for the first one.

The owner's exemption now ends at a skip, and the first owner is found among any number of versions. One request follows 2,048 more saves before it skips; [a lineage](past-of-an-often-replaced-file-stays-readable.md) covers the rest.
A peer caches the steps that can no longer change, which also ends the [slow `log`](past-listing-of-removed-files-is-slow.md) of a colleague.

Cost: the first read of a version that has been replaced 2,000 times takes about 6,000 ring reads. Memory for 32,768 steps on each peer.
