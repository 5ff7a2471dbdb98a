# No quota applied more than 4,096 directories deep

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/permissions/quota_applies_below_4096_directories`

The walk to the root stopped at that depth, to end cycles of outdated parents, and then found no quota or checkout. It now detects a cycle instead. The check of today's ancestors for a past version had the same limit. No cost.
