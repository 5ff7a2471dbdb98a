# Fault tests passed without their faults, and two had been loosened

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestSecondWinnerIsDetectedAlthoughTheFirstCloseFails` in test/robustness/traffic, `TestMissingProgramFailsOnlyInStrictMode` in internal/testenv, `TestIOErrorNeedsARecentFault` in test/robustness/verdict

Without `nft` the fault test left out partitions, and the simulation could skip itself. With `PUMALO_TEST_STRICT=1`, which CI sets, a missing prerequisite fails the test.
The checker again counts an `O_EXCL` open as a win whatever its `close` returns (6db8a12), and the churn timeout is three minutes again (c5dd1a9).
It also accepted `EIO` and `ENOSPC` at any time. They now need a fault within 30 s, and `TestTrafficWithoutFaults` allows none.
