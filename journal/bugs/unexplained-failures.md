# Three failures in tests were never explained: a block that no peer served, a low copy count in `fsck`, and stale answers under skewed clocks

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** none; they have not been reproduced

They are described in [the simulation](../simulation.md), [the fault tests](../fault-tests.md) and [separate machines](../separate-machines.md).
An independent tester (a model) looked for them in nine recorded runs on 1b1435e, with 2,848,814 calls and 828 overlapping faults, and saw none. Every final `fsck` was clean.
Those runs had one clock and at most 16 peers, so they say little about the third.
