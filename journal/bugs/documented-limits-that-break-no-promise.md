# Tokens and the authority's key cannot be withdrawn, and `sync` saves no open file

- **Status:** no fix exists
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** none; the manual states each of these, and they did not change

These were listed as weaknesses. Each is either outside what Pumalo promises, or follows from a promise that takes precedence. The first two could be added as features.

| Limit | Why it stays |
|---|---|
| A token cannot be revoked, and the authority's key cannot be rotated | A token is promised to expire, within 7 days, and each machine that it enrolled can be revoked. Enrolled machines are trusted |
| Disks are not encrypted, and `export` does not sync the local disk | Both concern local file systems. The tree still has what was exported, and a repeated export compares the content |
| `sync` and `syncfs` save no open file | Only a writer's own acknowledgement may publish its writes. Otherwise anyone's `sync` would publish half of a save |
| `last-known` can go back after a peer's restart | It is promised only not to precede what the peer has seen since it started |
| A write that failed with `EIO` may commit later | A lost reply cannot be told from a lost request, so `EIO` means an unknown outcome |
| Archiving can lag behind a save | A save is promised three copies. `status` shows what is not archived yet |
| Locks and `conflicts` need a ring majority | Only reads of committed versions are promised without one. A lock is a write |
| A recovery or restore of the ring loses commits | It is the operator's remedy after the loss of a majority, which is outside the fault model |
