# A save was acknowledged without its always-on copies

- **Status:** fixed
- **Rank:** 3
- **Found by:** a test that failed now and then
- **Test:** `TestUploadFindsAlwaysOnPeersThatTheWriterHasNotListed`, `TestReceiptsOfFormerMembersDoNotPrecedeTheAlwaysOnCopies` in internal/replication

A writer with outdated locations stored a block on former members, whose receipts let the commit pass. A substitute that is not always on now sends no receipt, and the writer refreshes its list of always-on peers first.

Cost: a round trip for a block whose bucket has moved.
