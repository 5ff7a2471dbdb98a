# A read of history can fail with an internal error when a ring member's disk is corrupted while it runs

- **Status:** open
- **Rank:** 3
- **Found by:** the simulation, on one of 1,000 seeds
- **Test:** none that fails at this commit; `TestSeeds` in test/simulation with `-seed 382 -seeds 1` replays it at d902925

A member read a corrupted table of its state while it answered `ReadHistory`. It noticed the damage and fetched another state, but
the client got Pebble's checksum error and did not ask another member. No answer was wrong. The other 999 seeds passed.

By reading, `answerQuery` in internal/ring/queries.go returns the store's error as it is, and the client repeats only a request
that is unavailable. Giving a corruption error that kind should fix it. That was not attempted, because no time was left for an independent test.

Seeds change with the code. A test in internal/ring that corrupted a running member's tables did not show the error in 46 runs, and was dropped.
