# A failed save could corrupt an SQLite database in WAL mode

- **Status:** fixed
- **Rank:** 1
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestSQLiteInWALModeStaysConsistentAfterAFailedSave` in test/posix

A new connection got the log's saved version with an index that still named the lost frames. All connections now fail until they have closed, and the next one recovers as after a power loss. [Stale saves](../stale-saves.md) has the rejected options.

Cost: new connections are busy meanwhile.
