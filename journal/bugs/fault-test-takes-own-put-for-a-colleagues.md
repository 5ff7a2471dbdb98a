# The fault test reported a client's save over its own late put as not linearizable

- **Status:** fixed
- **Rank:** 3
- **Found by:** a test that failed now and then
- **Test:** `TestRandomFaults` in test/robustness, which failed in one of six runs on an overloaded machine (seed 5337031008508756013)

A client's put timed out as the ring lost its majority. The client read the old version during the outage, and began a save by rename, which now waits through it. The put committed
when the ring returned, and the rename replaced it 0.8 s later. The test had recorded that rename as a swap of the old version.

The test was wrong: except for scenes, the mount [lets a user replace their own saves](one-user-acts-as-on-a-local-disk.md) from that workstation. A client now makes no save through the mount
of a document that it has put with an unknown outcome. The checker is unchanged, and scenes and other users' saves are judged as before. Recording that save as an unconditional write would have
excused an overwrite of a colleague's save too.

An independent tester (a model) confirmed that from the run's history and logs, and found the checker as strict. It noted that the client also skips saves of that key that would race a colleague's,
and that an uncertain save through the mount could cause the same false failure.
