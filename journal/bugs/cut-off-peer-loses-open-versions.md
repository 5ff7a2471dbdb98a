# A peer that is cut off for a whole retention period loses its open and pinned old versions

- **Status:** no fix exists
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestOpenVersionOfACutOffPeerIsRetained` in internal/gc

The ring cannot tell such a peer from one that is gone for good, so keeping its versions would let one dead workstation stop collection for ever. The reads fail, and never return other content.

If the current version's root block is unavailable, only root can read a past version. Today's permissions are in that block, and granting access without them would undo a `chmod`. That takes the failure of all three of its holders and
of the archive, which is beyond the guarantees.
