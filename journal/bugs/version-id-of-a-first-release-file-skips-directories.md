# A known version ID opens a file in a private directory, if 0.1.0 gave the file its name

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model), by reading
- **Test:** `TestVersionOfAFileFromFormatLevel1NeedsAReachableNameAfterTheUpgrade` in internal/quota

At format level 1 a file records no directory, so a read by version ID checks only its modes. The reader must have learned the ID while they could reach the file.

An attempt let [the count that records earlier hard links](version-id-of-an-old-link-skips-directories.md) record these files too. The test passed, and so did the others of that package.
It gives every file of such a cluster a new version and a new version ID. By reading, that makes each pending `put --replaces` stale, and a `publish` of a copy that was fetched before the retention period.
It was not tried on a cluster of 0.1.0, and was left out because that cost falls on plain use.
