# The fault test reported a client's save over its own late save as not linearizable

- **Status:** fixed
- **Rank:** 3
- **Found by:** a test that failed now and then
- **Test:** the cases about a late save or put of `TestEachViolationIsDetected` in test/robustness/verdict; `TestRandomFaults` failed in one of six runs on an overloaded machine (seed 5337031008508756013)

A client's put timed out as the ring lost its majority. The client read the old version during the outage, and began a save by rename, which now waits through it. The put committed
when the ring returned, and the rename replaced it 0.8 s later. The test had recorded that rename as a swap of the old version.

The test was wrong: the mount [lets a user replace their own saves](one-user-acts-as-on-a-local-disk.md) from that workstation, except another program's save of a scene. The model now lets a save
through the mount replace a value that the same process wrote earlier with an unknown outcome, unless a put wrote it to a scene. Values are unique, and that save named
its own base, so this excuses no overwrite of a colleague's save. An unconditional rename does not count: an independent tester (a model) showed that it would.

The first repair made no save through the mount after an uncertain put. It missed an uncertain save through the mount itself, and the other workloads. Recording the save as an unconditional write would have
excused an overwrite of a colleague's save too.
