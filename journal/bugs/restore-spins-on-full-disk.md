# `ring restore`, `ring recover` and `init` spun on a full disk

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestBootstrapFailsOnAFullDisk` in internal/ring

Pebble repeats a failed flush without limit, 16,000 times in 3 s, and these commands waited for it with no handler for failures.

Every wait for a flush now ends with the database's first background error. No cost.
