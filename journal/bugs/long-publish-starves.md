# A publish whose attempts take over 5 s can time out beside a program that keeps changing its directory's attributes

- **Status:** open
- **Rank:** 3
- **Found by:** a developer (a model), while fixing [a related bug](slow-writer-starves.md)
- **Test:** `TestWriterWithAttemptsOfSixSecondsCommitsBesideFastOnes` in internal/ring

On a machine with five to nine runnable threads for each core, a publish of 89,000 files took 14 s alone, and 25 s beside a program that created 20 files a second in its directory, whose changes it merges.
Beside one that set an extended attribute of that directory five times a second, it exited with code 6 at its timeout. A publish stays all or nothing, and can be repeated.

A conflict that cannot be merged repeats the whole attempt. The leader reserves the directory only for the fourth attempt, and for at most 5 s.

Longer or renewed reservations were considered, and not built. A transaction that waits for one also holds up the others of its batch, and behind them its peer's renewal of its locks, which expire after 20 s. Renewals would
first have to bypass that queue, as a starving change does. Other saves of that peer would still wait for the whole attempt.
