# A member with a restore that was never used replaces the working ring, if it starts while no member of that ring answers

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestUnusedRestoreThatStartsFirstLosesNoCommit` in internal/ring (expected failure)

It takes an operator's mistake: `ring restore` on a member that then stays off while another ring is used. Peers follow the later restore, and no longer see the saves since.
The working ring's data stays on its disks, and `ring recover` returns to it.

**Attempt.** The member [yields to later commits](unused-restore-replaces-a-ring-without-a-leader.md) that it finds at its start. That was kept. With all nodes started at once, it
protected the saves in 4 of 6 runs; in the one failure that was traced, the restored member started 13 ms before the leader of the working ring.

A member that reaches nobody cannot tell this from the loss of the other machines, which is what a restore is for. Waiting for them would only narrow the race, and was not built.
