# On more than 93 peers, archived files very likely survive the failure of 30% of them, but not certainly

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestCodeSurvivesThirtyOfOneHundredPeers` in internal/archive/fragment

A block has 60 fragments, of which 33 restore it. It therefore survives any 27 peers, which is 30% of up to 93. If 30% fail at random, some group loses more with a probability of 0.01% on 100 peers, 2.6% on 200 and 9.8% on 600, and a block of
that group is unreadable if its three holders are among them too.

Release 0.2.0 promised certainty up to 100 peers, and that promise is not kept from 94 on. Nor is the one for directories and small files, whose 12 of 60 survive half of up to 97 peers.
30 and 10 of 60 would keep both, at 2.0 times the data instead of 1.82, if lost fragments were also repaired at once. That was not built: existing fragments would have to be encoded again.

In a larger cluster no code of a fixed width gives certainty: 30% of 200 peers can be all 60 holders. A fragment on every peer would make each save's archiving and each restore contact the whole cluster.

The 8 s, 10 s and 12.2 s of a failing read are its timeout, what a user sees, and one measurement on shared cores.
