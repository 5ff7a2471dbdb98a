# One simulation run once had a retained block that no peer served, and the cause is not known

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** none that fails; `TestSeeds` in test/simulation makes the same check

The seed ran before the simulation was fully deterministic, so [it could not be replayed](../simulation.md). Two of its peers had been corrupted, and a damaged record header, which has since been fixed, is a possible cause.
An independent tester (a model) saw nothing like it in nine recorded runs on 1b1435e, with 2,848,814 calls and 828 overlapping faults. Every final `fsck` was clean.

Two other failures were listed here:

- `fsck` once counted two copies of many blocks for three minutes ([fault tests](../fault-tests.md)). A withdrawal that a partition had delayed could hide a restarted peer's buckets, which gives that symptom. It is fixed, and `TestDelayedWithdrawalKeepsTheNextSessionsPublication` in internal/overlay shows it. The symptom has not recurred.
- The stale answers under skewed clocks were the benchmark's own. Its check compares two machines' wall clocks and allows 50 ms, and the readers were 55-69 ms ahead. `TestCorrectAnswerIsStaleOnlyOnAClockThatExceedsTheSkew` in internal/bench shows it reporting a correct answer at those offsets. Two of the seven reports were never printed. The simulation and the fault test step wall clocks by hours, order calls on one monotonic clock, and find no stale read.
