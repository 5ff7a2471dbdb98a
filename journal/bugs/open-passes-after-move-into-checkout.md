# An open succeeded just after its directory was moved into a checkout

- **Status:** fixed
- **Rank:** 2
- **Found by:** a test that failed now and then
- **Test:** `TestOpenRightAfterAMoveIntoACheckoutIsRefused` in internal/checkout

Opens use a table that is up to 250 ms old, so only the save was refused. Such a move now waits that long, as the commands do. Reading the table for each open would cost every save a round trip. See [test load](../test-load.md).

Cost: the move takes 250 ms, and delays other renames on its mount.
