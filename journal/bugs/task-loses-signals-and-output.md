# A task lost its ignored signals, and a killed task its output

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestCommandWithRootsPeer`, `TestKilledTaskKeepsItsOutput`, `TestSignalEndsATaskThatWaitsForItsPeer` in test/tasks, `TestJobOutputIsRecognizedByItsName` in internal/namespace

Go's runtime replaces the inherited signal dispositions, and a killed writer publishes nothing. `run` now restores the dispositions and the mask, and [marks its output as a log](data-files-are-taken-for-logs.md) under names such as `*.out`. See [task views](../task-views.md).

Cost: the program must keep its symbol table.
