# A new block was lost although its holders failed two seconds apart

- **Status:** fixed
- **Rank:** 1
- **Found by:** a developer (a model), in seed 208 of the simulation
- **Test:** `TestUrgentRoundIsRepeatedAfterConflicts` in internal/archive

One of six peers fell silent, and the block's other two holders sent its fragments at once. A substitute sent another block of the same bucket at that moment, and reached two fragment holders first.
Their sets had changed, so they refused the fragments. The round was repeated only if over half of the holders lacked the block. Of its three fragments, two were on the holders that failed next.

An urgent round is now repeated, up to eight times, while a refusal has left a block unarchived. With that change alone, the seed passes on the code on which it failed.

Cost: one more survey of a bucket after such a conflict.
