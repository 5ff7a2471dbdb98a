# Sustained commits stall

- **Status:** open
- **Rank:** 3
- **Found by:** a developer (a model), in the last benchmarks of the release
- **Test:** none, because it takes ten minutes and is a measure of time

    pumalo bench ring --identities 20000000 --callers 8192 --rate 150000 --duration 10m --retention 4m --witnesses 0 --phases commits,restart

Each column is one run on a quiet machine with 32 cores, on different hosts. Five members share one disk. No answer was wrong, and the rate held.

| | [0.2.0](../earlier-figures.md#the-ring) | 91ff6d2 |
|---|---|---|
| Commits: median/p99/slowest, ms | 5.9/24/625 | 5.9/**503**/1,552 |
| During a member's restart | 7.3/25/41 | 10/344/667 |
| Bytes that a member writes for a commit | 377 | 696 |
| Its disk, GiB | 5.2 | 8.9 |

Runs of 4 s at 250,000 a second have a p99 of 18-25 ms, so they hide this.

The added writes come from [the change feed's files in level 0](../ring-generations.md#the-change-feed-in-level-0). They are the likely cause of the stalls, but no run without the feed has shown that, and 62e90e5 did not run beside it.
The threshold is a number of files, and not a rate. So a studio's history will reach it too, with a fifth of this traffic at most, which we have not measured.
