# The client lost its open files and transfers at a restart of the peer, and leaked handles of canceled calls

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/clients/open_file_is_retained_after_a_peer_restart`, `TestScenarios/clients/export_waits_through_a_peer_restart`, `TestCanceledOpensLeaveNoHandle` in internal/localapi, `TestTransfersWaitThroughARestartOfThePeer` in test/history

A handle ends with its connection, and nothing opened another. A canceled request dropped the reply that had its handle.

An open file now checks its handle every 2 s. A log, diff or export opens the same trees again and skips what it has delivered, and a batch is sent again. A request that opens a handle runs to its end, and
closes the handle if its caller has left. Cost: one local request every 2 s for each open file over 256 KiB.
