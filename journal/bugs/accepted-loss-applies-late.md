# For over ten minutes after three holders had died, `fsck` listed no file although their loss was accepted

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestAcceptedLossAppliesWhileTheDeadHoldersArePublished` in internal/replication

`accept-loss` exited 0, and `fsck`, `stat` and `gc` then exited 4: "the holders of its bucket do not answer".

The overlay keeps a dead peer's publications for up to 12.5 minutes. A read counted each such holder as one that may have the block, whatever the ring recorded about it.

Once a continuous member has denied a block and a search has not found it, the read now omits the holders that are down and marked as lost or revoked. A peer that answers again counts at once.

Cost: such a read asks the ring for the list of peers.
