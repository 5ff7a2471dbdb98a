# A peer whose `address` leads nowhere said "No problems."

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestStatusReportsAnUnreachableOwnAddress` in test/operations

It reached every other peer and counted its own copies, while the others reported it as absent.

`status` now probes the peer's own address, and warns if the peer does not answer there. A firewall that lets only the peer itself through still shows only in the others' `status`.

Cost: a network that does not return a peer's packets to its own address gives a false warning.
