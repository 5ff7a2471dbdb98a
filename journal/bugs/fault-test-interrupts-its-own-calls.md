# The fault test reported the error of a call that its own stop signal had interrupted

- **Status:** fixed
- **Rank:** 3
- **Found by:** a test that failed now and then
- **Test:** `TestRandomFaults` in test/robustness, which failed in two of four runs on an overloaded machine (seeds 685346725222214887 and 15391640649734026829)

A rename failed with `EINTR` in one run, and with `EIO` long after the last fault in the other. Both were in flight when the test stopped its clients with `SIGTERM`, and the peer logged "context canceled".

The mount was right: that signal interrupts a call that waits for the cluster. The test now stops its clients with `SIGUSR1`, which interrupts none. The rules are unchanged.
