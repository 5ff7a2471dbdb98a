# Two running peers with one key went unnoticed

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestCloneOfARunningPeerIsRefused` in test/operations, `TestScenarios/administration/clone_that_starts_while_its_original_is_suspended_is_detected`

A copied machine had the same position in the overlay as its original. `status` showed one of them and no problem, and a drain of the copy never ended.

When a peer checks in from another address than its key last did, the member now probes both. If two different runs answer, the peer that checks in exits and names the remedy.

The first fix probed only at a peer's start. A tester started the copy while its original was suspended, and both kept running. Now the original exits at its next check-in.

Cost: up to 500 ms for each member at the first start after a change of address. A member that has restarted, and not heard from the original since, does not notice.
