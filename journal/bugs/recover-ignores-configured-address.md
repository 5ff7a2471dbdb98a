# `ring recover` on a disk in a spare machine gave a ring that nobody could join

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/operations/recovered_member_uses_its_configured_address`

The member led at its new address and listed the old one, so `ring status` said that no member answers.

`Recover` took the address from the stored membership. It now takes the configured one. No cost.
