# `publish` and `import` uploaded everything before a quota refused it

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/permissions/publish_over_a_quota_stops_uploading`, `TestScenarios/permissions/import_over_a_quota_stops_uploading`

Only the commit checked the quota. Each block that the replaced file lacks is now counted before it is stored, by the closest existing directory. Cost: a second hash of the blocks of a replaced file.

That check used the peer's cached table of quotas, [however old it was](transfer-misses-a-new-quota.md).
