# After one damaged segment header, every restart of a ring member deleted its live Raft log

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestRecoveryKeepsLaterCommitsAfterADamagedSegmentHeader` in internal/ring, `TestWritesAfterDamageSurviveReopening` and `TestDamagedSegmentAfterAGapDeletesNothing` in internal/ring/raftlog

With a byte changed in the header of the only segment, number 9, a recovered one-member ring acknowledged five commits and had none of them after a restart.

`Open` took the segment for one that was torn at creation, left it in place, and numbered the next one 1. The following `Open` saw 1 and 9, took the gap for an
interrupted truncation, and deleted segment 1.

Only the segment that would be created next can now count as torn; any other makes the log `Corrupt`, and it is moved to `log.damaged`. That first fix left two
holes. `ring recover` failed on such a log instead of setting it aside, and a directory that already had segments 1 and 9 lost segment 1 before the damage was
reported. `Open` now deletes what precedes a gap only after the rest has replayed. No cost.
