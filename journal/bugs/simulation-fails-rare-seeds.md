# About one seed in 280 failed the simulation

- **Status:** fixed
- **Rank:** 3
- **Found by:** a developer (a model), in a run of 564 seeds
- **Test:** `TestSeeds` in test/simulation, and the tests of each linked bug

[Both failures](../simulation.md#two-failing-seeds) were faults of the product: [a removed member joined the ring again](removed-member-joins-again.md), and
[a read failed just after a start](archived-block-counts-as-lost-after-start.md). Further seeds found that [urgent archiving could lose a race](urgent-archiving-loses-a-race.md).
