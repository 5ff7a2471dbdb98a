# `publish` and `import` uploaded everything if their peer had not yet read the quota

- **Status:** fixed
- **Rank:** 3
- **Found by:** CI, in two runs of five
- **Test:** `TestBatchStopsUploadingAtAQuotaThatAnotherPeerHasSet` in internal/localapi

`TestScenarios/permissions/{import,publish}_over_a_quota_stops_uploading` found 133 to 186 MiB in the stores, against a bound of 48.

The check of each block uses the peer's cached table of quotas, and sends no request. An open and a `put` first make sure that the table
is at most 250 ms old. A batch did not, and nothing else renews the table of a peer that commits nothing, not even its own `quota set`. So
the first transfer after a new or lowered quota uploaded all of its content, and only the commit refused it. The scenarios passed whenever
something else had made that peer read the table.

A batch with content now renews the table when it opens. The new test failed 5 of 5 runs before, and passes 30 of 30. The two scenarios pass 20 of 20, unchanged.

Cost: one read of the ring for a batch, unless the peer has confirmed its table within 250 ms.

Not changed: a quota that is set during an upload stops it only at its commit, or at the peer's next open or commit.
