# A save through a mapping that a quota refuses is listed without its bytes, from the eighth in a row or if the directory is above its limit

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestLoopOfMappedSavesKeepsOnlyItsFirstRefusedBytes` in test/control

In those states a `write` fails at once, so it has no bytes to keep. A store to a mapping cannot fail, and only its `msync` or `close` gets `EDQUOT`.

[The first version of the fix](quota-drops-refused-bytes.md) kept these bytes too. A second tester (a model) then stored 80 MiB in conflicts under a quota of 1 MiB, with 20 saves, and nothing limited that loop.
It was dropped, because one runaway job could fill the cluster for a retention period, which a quota is to prevent.
