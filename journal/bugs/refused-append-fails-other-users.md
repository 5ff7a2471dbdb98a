# An append that a checkout or quota refused failed other users' calls, and was committed after the check-in

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestRefusedAppendFailsOnlyItsWriter` in test/control

The refused bytes stayed in the buffer that all descriptors of the file share. They now fail only their writer. See [checkouts and quotas](../checkouts-and-quotas.md).

No cost was measured.
