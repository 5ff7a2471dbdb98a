# A save that a quota refused was listed without its bytes

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model), by reading
- **Test:** `TestSaveThatAQuotaRefusesKeepsItsBytes` in test/control

A program that ignores `EDQUOT`, such as a renderer at `close`, lost its output, although every other refused save can be recovered from `conflicts`.

The peer dropped those bytes on purpose, because conflicts count toward no quota. That saved little: the blocks had been uploaded and stayed until a collection, and a killed writer's bytes were kept anyway.
The exception is gone. The conflict has what the writer's successful calls wrote.

Cost: those blocks now stay for the retention period, or until a purge of the path, instead of until a collection. A long write still fails once it exceeds what remains of the quota, and a loop
of them is still refused at once after eight, so such a conflict is no larger than what remained. Writes through a mapping are checked only at their commit, so [a loop of those](quota-drops-a-looping-mappers-bytes.md) keeps only its first saves.
