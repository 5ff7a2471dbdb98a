# `1,5T` was read as 15 TB

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestParseSize` in internal/quantity, `TestNumberFlagsAreDecimalAndFinite` in cmd/pumalo

The size library drops commas, and pflag reads `010` as octal. One parser now refuses commas, `100Mb` and `3M`, and reads counts as decimal.

Cost: a configuration with such a value is refused at the start.
