# A peer whose link was saturated recruited new holders

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestPeerWithASaturatedLinkRecruitsNobody` in internal/replication

It took itself for the last holder of its buckets, and added copies to the link's load.

A survey failed after 3 s even while the partner's connection was alive. It now has 15 s; the transport still fails a silent partner after 3 s. This was shown on the simulated network, with 4 s round trips.

Cost: a partner that answers pings but no survey delays a round by 15 s. A link that delivers nothing for seconds cannot be told from a cut one, so its peer still reports that no ring majority answers.
