# After an orderly shutdown, four of five members could neither read nor write

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestAnyMajorityWorksAfterAnOrderlyShutdown` in internal/ring

Excluding the fifth member needed witnesses that were switched off. Always-on peers now suffice, and a member that stops in order leaves a seal that proves its disk. See [ring restart](../ring-restart.md).

Cost: a seal on each member, and its registers on the peers.
