# A write to a preallocated `*.log` landed at the end of the file

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/writes/write_to_preallocated_log_lands_at_its_offset`, `TestScenarios/applications/write_to_a_preallocated_log_keeps_its_offset`

After `posix_fallocate` and `fsync`, a write at offset 0 of `000003.log` was stored after the allocated zeros.

A write at a log descriptor's last append offset counted as an append, and only appends updated that offset.

Every other change through the descriptor now resets it (`Handle.modify`). No cost.
