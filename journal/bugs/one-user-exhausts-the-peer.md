# One user could end the peer with a panic, or take all of its connections and memory

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestPanicInAHandlerFailsOnlyItsRequest` and `TestStagedBatchesOfOneUserAreBounded` in internal/localapi, `TestOneUserCannotTakeEveryLocalConnection` in internal/rpc

Found by reading. A local request and a stream now recover from a panic. A user has at most 2,048 connections and 2 GiB of staged batches. Checkouts and conflicts are limited for each user too.
