# About one seed in 280 fails the simulation, without lost data or a wrong answer

- **Status:** open
- **Rank:** 3
- **Found by:** a developer (a model), in a run of 564 seeds
- **Test:** none that keeps failing: any change of the code changes what a seed does. `TestSeeds` in test/simulation makes the checks

[Both failures](../simulation.md#two-failing-seeds) were traced. In one, a removed member that kept running joined the ring again. In the other, peers that started at one instant
formed two overlays, and a read failed in the second before they had merged. Neither the simulator nor the product was changed for them.
