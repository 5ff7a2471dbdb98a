# Right after most peers had failed, a read could be unavailable although one holder was up

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestBlockWithAKnownHolderDoesNotWaitForTheLookupOfAnother` in internal/replication

It was seen once after 60% of the peers had died. With 90 of 100 silent and all ten survivors reading, about one read in fifteen took 7 to 10 s, and some of those failed.

The overlay was suspected, but a multicast that probed more entries changed nothing. A trace showed that the surveys knew every survivor after 3 s. The late blocks had a live holder in the reader's cache, and no request:
their batch first looked up its other buckets, whose roots were dead. The stall monitor passed over them, because they had a holder.

The monitor now also requests each block that has a responsive holder and no request in flight. In that experiment none of 200 reads failed, and the slowest took under 5 s. Before, 4 of 60 took 7.9 to 9.6 s.

Cost: a stalled read may ask a holder twice.
