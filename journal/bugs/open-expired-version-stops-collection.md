# One open descriptor of a collected version stopped garbage collection and purges for everyone

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/blocks/collection_after_a_suspend_with_an_open_file`, `TestScenarios/permissions/open_expired_version_does_not_block_a_purge`, `TestPinOfACollectedVersionDoesNotStopCollection` and `TestPinExcusesNoMissingBlockOfACurrentVersionOrAConflict` in internal/gc

A workstation was suspended past retention with a replaced file open, or a user opened a version ID whose root was still cached. Every cycle then failed until the close.

The ring accepts any pinned version, and the mark failed on its missing root.

The ring's scan now says which versions are only pinned, and the coordinator alone marks those. It passes over a missing block of an open version, or of a refused save whose base is gone too,
if a continuous member of the block's bucket lacks it. Absent holders therefore still fail the cycle, and so does any version in the history. Having the ring refuse the pin was rejected: it has
no index from version IDs to history, and a block can survive on a holder that missed the sweep.

Cost: one field in the scan's answer, and a second search for each such block. The fix needs upgraded ring members.
