# A file on absent substitutes counted as lost, and `rm -r` removed it as such

- **Status:** fixed
- **Rank:** 1
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestFileIsNotLostWhileAPeerIsAbsentUnlessTheLossIsAccepted` in test/storage, `TestBlockOnAbsentSubstitutesIsUnavailable` in internal/replication

A bucket's member does not know of blocks that went only to substitutes, so its denial proved nothing. A block is now nonexistent only if every enrolled peer has answered a search, and `fsck` says `unavailable_block` otherwise. See [lost blocks](../lost-blocks.md).

Cost: a mistyped version ID is reported as unavailable while any peer is absent.
