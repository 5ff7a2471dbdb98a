# Appends that follow their descriptor's first truncation are not committed until the close

- **Status:** no fix exists
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/guarded_files/appends_after_a_truncating_open_are_committed`, `TestScenarios/guarded_files/appends_after_a_first_truncation_are_committed`

On a name without the log rule, `O_APPEND|O_TRUNC`, or `ftruncate` before the first append, makes the appends part of an unsaved rewrite.

A logger that starts so, and a program that rewrites its file through `"a"`, send the same requests. The first needs live appends, and the second must
leave the old version if it is killed. The mount keeps the old version, which is confirmed data. The log rule chooses the other for a name.
