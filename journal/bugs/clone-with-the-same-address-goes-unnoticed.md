# A disk image of a running peer that kept its `address` went unnoticed

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestCloneWithTheAddressOfItsOriginalIsRefused` in test/operations

The copy counted its own store as a holder, which no other node could reach. After 20 acknowledged saves, 41 to 60 blocks lacked their third copy until repair made it.

[The earlier fix](cloned-peer-goes-unnoticed.md) looked for a clone only when a key checked in with another address.

A peer now probes its own address at its start and about every 30 s, and exits if another process of its name answers. An original of an earlier release refuses that probe, and a host name that each machine resolves to itself hides the original.

Cost: one connection of each peer to itself, and 500 ms at the start where the network drops it.
