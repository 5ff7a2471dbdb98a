# A node's `data` and `credentials` directories were created without a sync of their parent

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestInitSyncsTheParentOfEachNewDirectory` in test/operations

`strace` showed it; no loss was shown. On a file system that orders nothing else, a power cut just after `init` or `join` could have removed either directory with its synced files.

Both are now created like the directories below them, with a sync of the parent. No cost.
