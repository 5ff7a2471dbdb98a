# A save that a quota or a full cluster refused at `close` was listed nowhere

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestSaveThatOutlastsTheTimeoutIsListedWithItsContent` in test/posix, `TestPurgeReachesSavesThatFailLater` in test/control

Only some kinds of failure recorded a conflict. Every failed save now does, with the reasons `quota`, `no_space` and `denied`, and without its bytes where they do not fit. See [waiting saves](../waiting-saves.md).

Cost: a conflict may have no `version_id`.
