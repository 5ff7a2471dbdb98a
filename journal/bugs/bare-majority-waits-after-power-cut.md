# After a power cut, a bare majority of the ring refuses writes until one more member starts

- **Status:** no fix exists
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestRebootedMemberWithoutProofNeedsTheOperator` and `TestMemberThatLostACommitDoesNotOutvoteIt` in internal/ring assert the wait

Three of five members stay `verifying`. The last commit may be on one of them and on the two that are absent, and a rolled-back disk is a fault that the ring promises to survive. After
a reboot that one member cannot tell an intact disk from a copy, so continuing could lose an acknowledged commit.

After an orderly stop a seal proves the disk, and any majority works. A power cut writes none, and a proof that covered each commit would be a further synchronous copy on other
machines, which is a larger quorum. `pumalo ring trust` lets the operator vouch for a disk.

The wait breaks no promise: the [guarantees](../../docs/guarantees.md) require it, so it has no expected-failure test.
