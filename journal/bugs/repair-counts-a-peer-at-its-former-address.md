# Repair did not replace a peer whose `address` leads nowhere, while it still listened at its former one

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/wrong_addresses/repair_replaces_a_peer_that_listens_only_at_its_former_address`

The other peers' `status` counted 2,233 under-replicated buckets for 240 s. Its partners still surveyed it at the address that they remembered, and counted three members. Lookups give the new address, so readers reached only two copies.

A survey's answer now names the address that the peer advertises, and counts only if the peer was asked there. A peer whose new address works introduces itself with its own surveys, so nothing is copied for it.

Cost: one new field in the answer, which earlier releases omit and ignore.
