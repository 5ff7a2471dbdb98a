# A running task saw later saves and deletes, and a nested task left the outer tree

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestTaskKeepsTheTreeOfItsStart`, `TestNestedTasks`, `TestHistoryInATask` in test/tasks

A view in use advanced if nothing that it had shown had changed, so that tasks could share caches. That optimization is deleted. See [task views](../task-views.md).

Cost: concurrent tasks share caches only at one commit index. 32 tasks took 2,061 MiB of kernel memory instead of 65.
