# A listing of `.pumalo/at/` repeated or skipped a snapshot while another was created or deleted

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/histories/listing_of_snapshots_repeats_no_name_beside_a_creation`, `TestScenarios/histories/listing_of_snapshots_skips_no_name_beside_a_deletion`

A listing counted as started once it had a stored directory, which `.pumalo/at/` never has. So each request read the snapshots again, and applied its offset to the new list.

A listing now reads the names once, at offset 0. Only marking it as started was not enough, because the kernel asks again for entries that did not fit into the caller's buffer. No cost.
