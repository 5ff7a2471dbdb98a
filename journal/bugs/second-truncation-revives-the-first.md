# A saved append was erased by an earlier truncating open, if another truncation came between

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/local_writers/append_survives_two_earlier_truncations`, `TestScenarios/local_writers/allocation_survives_the_truncation_of_its_earlier_write`

One process opened a file with `O_TRUNC`, a second emptied it, a third appended and synced, and the first then wrote and closed. The append became zeros. Release 0.2.0 kept it.

The second truncation marked the first as superseded, which stopped it from following later saves, and the write made it count again. A mere truncation now follows another one instead (internal/openfile/order.go).
A first fix rebuilt the first process's view before the other writers had followed, which brought back a size that they had set (`TestScenarios/local_writers/allocation_does_not_survive_two_later_truncations`).
The next skipped the rebuild for a mere truncation, with the same result (`TestScenarios/local_writers/allocation_does_not_survive_truncations_beside_two_truncating_descriptors`).

In the same comparison with a local disk, an earlier `ftruncate` undid a saved `fallocate` if the allocator had written beyond it before. Only the order of the save's last byte was checked; now that of each range is.

Cost: the first process's `close` saves one more empty version if it never writes.
