# A file with lost blocks could not be deleted

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestFileWithLostBlocksCanBeRemovedAndReplaced`, `TestDirectoryWithLostBlocksCanBeRemoved` in test/storage

Every change loaded the file's root block. An entry whose root is proved lost now leads to a placeholder that can be listed, moved, replaced and removed. See [lost blocks](../lost-blocks.md).

No cost to other files was measured.
