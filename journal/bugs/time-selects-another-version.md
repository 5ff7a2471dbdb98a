# A typed or printed time selected another version

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/time_printed_by_log_selects_that_version`, `TestScenarios/commands/day_after_the_time_zone_is_not_ignored`, `TestScenarios/commands/posix_time_zone_is_applied_or_refused`, `TestPOSIXTimeZones` in cmd/pumalo

Printed times were truncated to the second before their commit. Any word after a UTC offset was discarded. Go takes a POSIX rule in `TZ` for UTC.

Times are now rounded up, only a zone's abbreviation may follow an offset, and the program parses POSIX rules. A local time is refused under an unknown `TZ`. No cost.
