# 1,000 peers on one machine completed no shot load

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestEncodersDialOnlyAfterLargeCalls` in internal/archive

Each encoder dialed all 60 holders of each bucket, which opened 883,000 sockets. Those calls are now relayed over the overlay's connections. See [connections](../connections.md).

Cost: small calls of the archive cross about 2.3 links instead of one.
