# One flipped bit on the leader made `ring backup` replace a good backup with an unrestorable one, and kept new members from catching up

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commits/backup_from_a_leader_with_one_flipped_bit_is_restorable`, `TestScenarios/commits/empty_member_catches_up_beside_a_leader_with_one_flipped_bit`, `TestBackupOfADamagedStateFailsOrIsRestorable` in internal/ring

The backup exited 0, and the restore failed with a checksum mismatch. An empty member downloaded the same damage 200 times in 45 s, and blamed its own disk.

The leader served its tables as raw files, and the backup hashed whatever arrived. Pointers are in memory, so nothing else read a cold table.

The source now opens each checkpoint, and verifies each table's block checksums before it sends the first byte. On damage it sets its state aside and fetches
another, so the backup or download is repeated from the next leader. The only voter of a ring keeps serving, and the backup fails and keeps the earlier file. A
member also waits 500 ms after a download that does not open.

Cost: each table is read twice, the second time from the page cache. A leader of an earlier release still verifies nothing.
