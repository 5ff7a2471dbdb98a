# In one test run, a bucket was still not proven complete ten minutes after all of its holders had returned

- **Status:** open
- **Rank:** 3
- **Found by:** CI
- **Test:** none that fails reliably; `TestReturningHolderDoesNotDenyTheSavesThatItMissed` in internal/replication failed once

One of four peers missed some saves, and returned beside three new peers while the other three were down. Those then started again, and
the wait for every bucket's continuity timed out. The test had given no wrong answer until then, and did not reach its final reads.

The cause is not traced, and may be in the product. 700 repetitions of that case passed. The test is unchanged, so it can fail again.
