# A purge made commands and Go calls in an unrelated, contended directory exit with code 4 or 6

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestContendedOperationsSucceedWhileTheEpochAdvances` in internal/namespace

A purge advances the epoch twice, which refuses each forwarded operation that was stamped before. Only the mount repeated it, because the refusal counted as an outage.

The origin now repeats the operation in the new epoch for every caller, under the same request ID. No cost.
