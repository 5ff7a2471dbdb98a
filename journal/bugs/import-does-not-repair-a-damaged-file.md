# `import --overwrite` of a good copy left a file with a lost block unreadable, or stopped at it

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestRepeatedImportRepairsFilesWithLostBlocks` and `TestStalePublishIsRefusedIfBothRootBlocksAreLost` in test/storage

With a lost data block, the import exited 0 and counted the file as unchanged. With a lost root block, the whole import or publish exited 4 without a path.

For a file of equal size and time, an import skipped the blocks that the existing version names, without asking whether a peer has them. It now asks, uploads the file if a block has no holder, and waits for that upload although
there is nothing to commit. The file is still counted as unchanged, because its version is.

The comparison loaded the existing files by identity, and only a lookup by name gives a lost root its placeholder. It now makes that lookup. A second tester (a model) found that the first version took
two lost versions of a file for the same content, and so let a stale publish through. They must now be one version.

Cost: a repeated import asks the holders of each unchanged file of over 16 KiB. It uploads the file again while only the archive has one of its blocks.
