# Hard links that moved into a checked-out directory could be changed by others

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestHardLinksAndMoves` in test/control

A file with several names recorded no directory. Each version now records all of them, and a checkout lists the older files that moved in. It needs format level 3.
