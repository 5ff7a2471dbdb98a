# Two running peers with one key went unnoticed

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestCloneOfARunningPeerIsRefused` in test/operations

A copied machine had the same position in the overlay as its original. `status` showed one of them and no problem, and a drain of the copy never ended.

When a starting peer checks in from another address than its key last did, the member now probes both. If two different runs answer, the starting peer exits and names the remedy.

Cost: up to 500 ms for each member at the first start after a change of address. A member that has restarted, and not heard from the original since, does not notice.
