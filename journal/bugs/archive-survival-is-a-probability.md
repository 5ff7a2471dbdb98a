# On more than 93 peers, archived files very likely survive the failure of 30% of them, but not certainly

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestCodeSurvivesThirtyOfOneHundredPeers` in internal/archive/fragment

A block has 60 fragments, of which 33 restore it. It therefore survives any 27 peers, which is 30% of up to 93. If 30% fail at random, some group loses more with a probability of 0.01% on 100 peers, 2.6% on 200 and 9.8% on 600, and a block of
that group is unreadable if its three holders are among them too.

Release 0.2.0 promised certainty up to 100 peers, and that promise is not kept from 94 on. Nor is the one for directories and small files, whose 12 of 60 survive half of up to 97 peers.

Two stronger codes were built. On 100 in-memory peers, each restored a block after 30 of its holders were killed, which today's code does not, and neither did after 31.

| Code for data, and for small blocks | The studio's storage, calculated (4.97 today, target 5) | Why it was dropped |
|---|---|---|
| 30 and 10 of 60 | 5.18 times its data | Repair would add fragments of the new code to blocks of the old. A block with 54 old and 6 new fragments was undecodable after 22 failures, where today's survives 27 |
| 34 and 14 of 64 | 5.03 | Earlier releases refuse its plan and its fragments, so it needs a format level. Every cluster of 64 or more peers would then encode all of its data again |

Neither has a spare fragment, so neither is certain while one holder is absent or awaits its replacement: a slot waits for an hour, and a group for six or seven such slots.

In a larger cluster no code of a fixed width gives certainty: 30% of 200 peers can be all 60 holders. A fragment on every peer would make each save's archiving and each restore contact the whole cluster.

The 8 s, 10 s and 12.2 s of a failing read are its timeout, what a user sees, and one measurement on shared cores.
