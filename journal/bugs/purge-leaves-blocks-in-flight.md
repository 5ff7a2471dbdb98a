# A purge that raced with encoding left plaintext, and did not name an editor's deleted swap file

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestTransferInFlightLeavesNoPurgedBytes` in internal/gc, `TestPurgeNamesEditorsFilesAndKeepsWhatWasOutside` in test/control

Blocks that were read before the sweep were written after it. Each transfer now carries a fencing token, and the plan lists the files that editors keep beside the target. See [purge](../purge.md).

Cost: an optional field in the messages that carry blocks.
