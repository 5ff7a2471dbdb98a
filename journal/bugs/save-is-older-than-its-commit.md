# `make` on another workstation kept a stale target, because a save had the time of its last write

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/applications/make_rebuilds_after_a_save_that_was_written_before_the_last_build`, `TestTimesOfASave` in test/posix

**How it showed.** `make` ran between an exporter's last write and its `close`, built from the old content, and then called the target up to date for ever.

**Cause.** The new version's times were older than moments at which the old one was still served.

**Fix.** A save gets the time of its commit, unless its writer has set the time, or has seen it with `stat`. git stores what it sees before `close`, and would hash every file again.

**Cost.** Other local processes see the time change once more at the save. A build that starts during the commit itself, or a writer that calls `stat` and then waits, still leaves the gap.
