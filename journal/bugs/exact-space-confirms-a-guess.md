# Exact space figures and metrics showed whether a saved guess equals another user's file

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestOnlyAnAdministratorGetsExactSpace` in internal/localapi, `TestMetricsAreRefusedToOtherLoginAccounts` in internal/node

Equal blocks are stored once, so an exact guess of 1,000,000 bytes raised `used_bytes` by 2,046 and a wrong one by 3,002,046. Ordinary users now get whole GiB, and loopback metrics refuse login accounts. Withholding the figures would break programs that check free space.

Cost: a local collector needs a system account. Rounding raises the cost of a guess and is no proof.
