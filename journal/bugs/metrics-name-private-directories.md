# The metrics port named directories inside private ones

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/permissions/metrics_do_not_name_a_hidden_directory`

Any local user could read the quotas' paths. On a loopback address the peer now serves metrics and profiles only to its own user and to system accounts.
