# A task's view counted as idle while a process in a container still used it

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestViewStaysWhileAnythingCanReachIt` in test/tasks

A copy of the view's mount has no mark. Before a view advances or ends, the peer now also searches the mount namespaces of all processes for it. Cost: that search.
