# Retired peers counted as switched off, which stopped repair and left the archive short while `status` showed it complete

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/blocks/repair_after_three_of_ten_peers_were_retired`, `TestScenarios/blocks/archive_after_five_of_eleven_peers_were_retired`, `TestScenarios/operations/archive_survives_three_holders_after_peers_were_drained`, `TestRetiredPeersCauseNoShortage` in internal/archive/placement, `TestDrainThatCannotMoveFragmentsIsRefused` in internal/archive

After over a fifth of the peers had been drained and revoked, repair waited as at night, for four days. The code kept eight slots on six machines, so three
holders took up to 12 of 100 files with them.

The usual number of peers only ever rose. A drain returned at once during a shortage, and a vacant slot was presumed to have its fragments.

The plan now records the draining peers and subtracts each once. A revoked peer loses its slots at once. Each revocation is subtracted too; a first version counted only peers that still had a slot, which missed a
machine that was revoked over an hour after it died (`TestScenarios/disk_failures/repair_after_dead_peers_were_revoked_late`). Vacant slots count as missing
fragments. A drain waits during a shortage, and is refused if no running peer can take the fragments. Capping the count by the enrolled peers was rejected, because machines that are
enrolled and never run make that cap useless.

Cost: two new fields in the plan. A drain can be refused at night, and waits up to 20 s for a coordinator of 1b1435e.
