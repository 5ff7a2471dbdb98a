# Three empty peers that started first took the cluster for new, and `status` said "No problems." while no file was readable

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/blocks/three_empty_peers_do_not_form_a_new_cluster`, `TestScenarios/blocks/status_on_peers_without_buckets_reports_the_absent_data`, `TestScenarios/operations/status_on_new_peers_reports_that_every_holder_is_absent`

They created all 4,096 buckets as continuous. Drained peers reported zero buckets instead.

Only peers told each other that the cluster was initialized, and `status` counted buckets only if some reply named one.

A peer that does not know now asks the ring: a root directory whose bucket has no holder proves that holders are absent. `status` then counts every bucket. A record in the ring was rejected,
because a cluster that is upgraded would not have it yet.

Cost: creating the buckets of a new cluster needs the ring.
