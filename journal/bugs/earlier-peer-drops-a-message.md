# A peer of an earlier release dropped the message of a publish

- **Status:** fixed
- **Rank:** 3
- **Found by:** the author of the change feed, and an independent tester (a model)
- **Test:** `TestEarlierPeerRefusesOptionsThatItWouldIgnore`

The message was an unknown field to that peer, so the publish succeeded without it. It now uses the method of a dry run, which such a peer lacks.
The other new commands were refused, but with "no handler is registered for method ID 841" and exit code 4, on which a script tries again.
They now say that the peer must be upgraded, and exit with 1. No cost.
