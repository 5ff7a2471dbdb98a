# `cp -p` and `tar -xp` by an ordinary user lost set-user-ID and set-group-ID bits

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/clients/copy_by_a_user_keeps_set_id_bits`

**How it showed.** `write`, `fchmod(02755)` and `close` gave mode 0755.

**Cause.** The commit revoked the bits for the write, although the `fchmod` came after it.

**Fix.** The commit keeps a mode that was set after the last write.

**Cost.** None.
