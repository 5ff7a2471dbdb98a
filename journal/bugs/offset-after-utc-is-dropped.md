# The WHEN `14:30 UTC +01:00` was read as 14:30 UTC

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestParseTime` in internal/history

A regression since 0.2.0. To accept Go's `+0300 +03`, the parser discarded any zone after the first.

Two different offsets are now refused with the cause. Taking the second would be a guess, since POSIX gives `UTC+1` the opposite sign. No cost.
