# Repair does not replace a peer whose `address` leads nowhere, while it still listens at its former one

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/wrong_addresses/repair_replaces_a_peer_that_listens_only_at_its_former_address`

The other peers' `status` counted 2,233 under-replicated buckets for 240 s. Repair completes once that peer stops, and also if it listens at a third address.

So its partners most likely still survey it at the address that they remember, and count three members. Lookups give the new address, so readers reach only two copies. All three exist, and `status` on that peer [names the address](unreachable-address-is-not-reported.md).

No fix was tried. A survey's answer would have to name the peer's current contact.
