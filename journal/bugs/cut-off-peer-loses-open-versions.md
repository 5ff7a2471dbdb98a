# A peer that is cut off for a whole retention period loses its open and pinned old versions

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestOpenVersionOfACutOffPeerIsRetained` in internal/gc

Its pins expire, because the ring cannot tell such a peer from one that is gone for good. The reads fail, and never return other content.

A fix exists, and was not built: keep a silent peer's pins until it is revoked or its loss is accepted, and list them in `status`. A dead workstation would then retain those versions until an operator acts.

If the current version's root block is unavailable, only root can read a past version. Today's permissions are in that block, and granting access without them would undo a `chmod`. That takes the failure of all three of its holders and
of the archive, which is beyond the guarantees.
