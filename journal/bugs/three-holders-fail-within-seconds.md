# A new block is lost if its three holders fail for good within about two seconds

- **Status:** no fix exists
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** none can pass; the scenario `early-departure` in test/simulation checks the bound

An acknowledged block is on three disks, as P1 promises, and reaches the archive later. If those three are destroyed first, no byte of it is left.

Any number of copies has such a limit. Waiting for the archive before the acknowledgement would move it, but would stop saves at night, on a full archive and on fewer than six machines. The guarantees cover fewer than
three holders. `status` [reports](blocks-on-absent-substitutes-are-unreported.md) the loss.

For the same reason the simulation lets a substitute live for 350 ms, the time that it has to archive its block.
