# One always-on peer that failed at night made up to two thirds of the files unreadable

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestAnyAlwaysOnPeerCanFailAtNight` in internal/replication, `TestTwoAlwaysOnPeersCanFailAtNight` in internal/archive

Each bucket had one always-on copy. It now has two, and twelve or more such peers also hold enough fragments. See [always-on peers](../always-on-peers.md).

Cost: always-on peers store 2.6-3.3 bytes for each byte instead of 1.2-2.3.
