# `warm` could put purged blocks on a disk that had been swept

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model), by reading the code
- **Test:** `TestWarmKeepsNoPurgedBytesOfAPeerThatMissedThePurge` in internal/gc

A read does not cache a block from a peer that has not yet swept for the last purge. `Warm` then wrote the same block to the disk cache under its own peer's token, which passes the fence.
The code of 62e90e5 does the same. It needs a `warm` that has resolved the file before the purge, and a holder that sweeps later than the warming peer. No run on real processes met that.

A load now keeps the token of its source, and `Warm` uses the lower one.

Cost: like a read, a `warm` does not keep other blocks from such a holder either, unless its own mark lists them, and it does not report that.
