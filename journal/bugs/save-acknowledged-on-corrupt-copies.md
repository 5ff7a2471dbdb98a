# A save of content that was already stored was acknowledged on corrupt copies

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/blocks/save_of_stored_content_has_three_intact_copies`

Two copies of a block had a flipped byte. The same content was saved under a new name, one peer stopped, and the new file was unreadable.

`Put` only raised the stamp of a hash that was in the index, and discarded the good bytes of the request.

It now reads the stored copy from the disk, and writes the received bytes if that fails. Always writing them would have failed on a full store.

Cost: one direct read for each block that a holder already has.
