# A bucket stayed unproven for good after all of its holders had returned

- **Status:** fixed
- **Rank:** 3
- **Found by:** CI
- **Test:** `TestSimultaneousResignationsLeaveAContinuousMember` in internal/replication/repair

`TestReturningHolderDoesNotDenyTheSavesThatItMissed/killed` timed out once, and 700 repetitions then passed. On the [deterministic runtime](../repeatable-tests.md)
3 of about 1,900 seeds failed, and the first was replayed with every peer's state printed. A wrong guess came first: with the holders' starts up to 32 s apart, 180 seeds passed.

After the return the bucket had six members. The newest of the returning holders was the first to become continuous, and the two new peers caught up from it.
Those three were the surplus. Each resigned because it saw another continuous member, all within two seconds. The three oldest members stayed, with every block, but two of them waited
for the holder that had resigned. `status` then reported the bucket as unverified, and a read of a nonexistent block as unavailable, until `peer accept-loss`.

A surplus member now counts only on the continuous members that outrank it, so the oldest continuous one stays until an older member has caught up. The three seeds pass.

Cost: a surplus copy can stay for another survey or two.
