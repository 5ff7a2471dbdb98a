# Exit code 4 said that nothing was changed after `rm`, `mv`, `mkdir` or `restore` had changed something

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/partial_recursive_rm_does_not_exit_4`, `TestScenarios/commands/partial_mv_does_not_exit_4`

The majority stopped between two transactions of one command, whose exit code was that of the last request alone. A restore whose peer
restarted after the commit got "handle is not open", which also counted as unavailable.

`errkind.MarkPartial` now turns that kind into an ordinary failure once a step has committed, for `RemoveAll`, `MkdirAll` and the loops over
arguments. A lost handle of a restore is an unknown outcome. No cost.
