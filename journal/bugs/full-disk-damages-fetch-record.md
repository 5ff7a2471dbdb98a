# A full local disk damaged the fetch record, and later exports were refused

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/export_resumes_after_a_full_disk`

The record's file was truncated and written in place. It is now replaced by a rename. No cost.
