# A peer that is cut off for a whole retention period loses its open and pinned old versions

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestOpenVersionOfACutOffPeerIsRetained` in internal/gc

Its pins expire, because the ring cannot tell such a peer from one that is gone for good. The reads fail, and never return other content.

Pins that never expire were built, and measured on six in-memory peers over 20 retention periods:

| The peer was cut off from the ring | The replaced version |
|---|---|
| After it had pinned the open file | Stayed |
| A second after the open, before the first pin | Was collected |
| Before the open | Was collected |
| For good, with a pinned tree that it no longer needed | Stayed, with that whole tree |

That was dropped: it fixes one order of three, and each workstation or render node that leaves without notice would retain a whole tree until an operator revokes it. Removing the pins at a revocation was not built.

No pin can fix the third row, since an open by version ID needs no ring. A silent peer may have opened any version that was retained when it fell silent, and the others see the same if it has died.
So they either keep all of those versions while any peer is silent, or may delete an open one. With 5% of the peers leaving each hour, the former would hardly ever collect.

If the current version's root block is unavailable, only root can read a past version. Today's permissions are in that block, and granting access without them would undo a `chmod`. That takes the failure of all three of its holders and
of the archive, which is beyond the guarantees.
