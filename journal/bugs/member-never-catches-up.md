# Under heavy load, a returning ring member might never catch up

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestMemberCatchesUpAfterALoadThatOutlastsTheLog` in internal/ring

Its download and load had to end within 1.5 GiB of log, and the load within a minute or 256 MiB. Otherwise the leader had dropped the entries that followed, and the member downloaded again.
The log is in memory, so the limit could not simply rise.

The member now copies those entries to its own disk while it downloads and loads, and applies them before it takes part in Raft. Fetching only the new tables in a second download was
rejected, because each round still repeats the load.

Cost: disk space on that member for the commits of that time. A leader of an earlier release does not serve the entries, and the old limit then applies.
