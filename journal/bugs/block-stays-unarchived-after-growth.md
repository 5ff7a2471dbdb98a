# In one simulated run, a block got no fragments within five minutes after the cluster had grown to six peers

- **Status:** open
- **Rank:** 3
- **Found by:** a developer (a model), in one of 1,513 seeds
- **Test:** none that keeps failing: any change of the code changes what a seed does. Seed 1479 of `TestSeeds` in test/simulation replays it on commit dcbbb8c

Two of four peers had just had a full disk, and two more peers then joined, which started the archive. Five minutes later one retained block had four whole copies and none of its six fragments. No data was lost.

The cause was not traced, and no fix was tried. It may be a fault of the product or of the check.
