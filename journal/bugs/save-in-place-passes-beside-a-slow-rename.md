# Once in three long fault runs, a save in place replaced what another local user had just saved by rename, without a refusal

- **Status:** open
- **Rank:** 2
- **Found by:** a 15-minute run of test/robustness
- **Test:** none that fails; `TestRandomFaults` in test/robustness makes the same check

Two users of one mount had read the same version of a file. The first one's `rename` onto it took 284 ms, on an overloaded machine.
The second opened it with `O_TRUNC` 29 ms before that returned. Both saves succeeded, and later reads gave the second one's content. It is not known
whether `conflicts` listed the overwrite. That was the only violation in 995,599 calls, with `-seed 14314955975023276228`.

The cause is not known, nor whether 0.3.0 has it. A guess: `opening.checkBase` finds the opener's base by the inode's present name, which may
still be the temporary one while a slow rename completes.

Four attempts on real clusters did not repeat it, on this release or on 0.3.0:

| Attempt | Size on this release |
|---|---|
| The open at random times within a rename that waits for a paused ring | 454 rounds |
| Both users saving eight files in both ways, while nodes are paused | 5,776 saves |
| The renamer stopped between its commit and its return | 8 orders |
| Four threads that keep opening the file for writing during a slow rename | 190 rounds |
