# `publish` refused the directory's own link or `chmod`, and any file after about 60 `get`s

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/transfers/publish_replaces_its_own_hard_link`, `TestScenarios/transfers/publish_replaces_its_own_chmod_after_nine_publishes`, `TestScenarios/transfers/publish_after_62_gets`

Both came with the stricter check of fetch records. An own commit counted only for content that it wrote, and merged bases fell to the oldest file's own commit.

The peer now says whether a commit replaced a name of a hard link, and every other own commit counts in full. A `get` records the tree's commit index, and a merge keeps the fetched mode.
