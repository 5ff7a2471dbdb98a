# Tokens and the authority's key cannot be withdrawn, ring members' disks are not encrypted, and `sync` saves no open file

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** none; the manual states each of these, and they did not change

These were listed as weaknesses. The first group could be changed, but no promise covers it, and nothing was attempted.

| Limit | What holds today |
|---|---|
| A token cannot be revoked, and the authority's key cannot be rotated | A token expires within 7 days, and each machine that it enrolled can be revoked. Enrolled machines are trusted |
| Ring members' disks are not encrypted, and `export` does not sync the local disk | Both concern local file systems. The tree still has what was exported, and a repeated export compares the content |
| Archiving can lag behind a save, by up to the promised two minutes | A save has three copies. `status` shows what is not archived yet |
| `conflicts` needs a ring majority | Only reads of committed versions are promised without one |

No fix exists for the second group.

| Limit | Why |
|---|---|
| `sync` and `syncfs` save no open file | Only a writer's own acknowledgement may publish its writes. Otherwise anyone's `sync` would publish half of a save |
| A write that failed with `EIO` may commit later | A lost reply cannot be told from a lost request, so `EIO` means an unknown outcome |
| Locks need a ring majority | Otherwise both sides of a partition could grant one lock |
| A recovery or restore of the ring loses commits | Those commits were only on disks that are lost |

This page once also listed that `last-known` went back after a peer's restart. That broke a promise, and [is fixed](last-known-goes-back-after-a-restart.md).
