# A purge exits 1 and leaves the blocks that its peers have also stored for a trial ring or an earlier cluster

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/trial_rings/purge_erases_content_that_a_trial_ring_has_stored_too`

The same content was saved during a trial of a backup, and again on the original ring. Three peers kept its bytes after the purge, whose message blamed an open file. It now names this cause too.

The copies have the other ring's higher epoch as their stamp. A sweep takes them for uploads in progress, so no collection frees them either.

A sweep that also deletes unmarked copies with a stamp 32,768 or more above its limit was built. On six in-memory peers it removed those copies, but a concurrent save of the same content was committed with 8 of its 9 blocks deleted.
A save protects a stored block by raising its stamp, and cannot raise that one. The attempt was dropped.

A safe fix would move the ring's epoch above the highest stamp, which needs a new ring command. That was not built.
