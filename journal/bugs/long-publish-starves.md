# A publish whose attempts take over 5 s can time out beside a program that keeps changing its directory's mode or owner

- **Status:** open
- **Rank:** 3
- **Found by:** a developer (a model), while fixing [a related bug](slow-writer-starves.md)
- **Test:** `TestWriterWithAttemptsOfSixSecondsCommitsBesideFastOnes` in internal/ring

On a machine with two runnable threads for each core, a publish of 89,000 files took 5 to 7 s alone. Beside a program that gave its directory another mode five times a second, it exited with code 6 at its timeout.
A publish stays all or nothing, and can be repeated.

Other names, [times and extended attributes](publish-starves-beside-touch.md) are merged. The mode and owner decide what the publish may do, so their change repeats the whole attempt. The leader reserves
the directory only for the fourth attempt, and for at most 5 s.

**Dropped attempt.** A slow change got its reservation for the third attempt and for up to 25 s, and lock renewals bypassed the commit queue. That publish then committed in 20 s, while the other program waited 6.2 s, a whole attempt.
It was not kept, because it harms bystanders more than the bug does. A publisher that dies would block its directory for up to 25 s, and the unrelated saves in the same batches with it. Peers of earlier releases
renew their locks behind those batches, and would lose them after 20 s. Attempts of over 10 s would still miss the default timeout.
