# A killed task's redirected `*.out` replaced a good result, unlisted

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/shared_files/killed_task_lists_the_result_that_its_output_has_replaced`

A task's output [is a log](task-loses-signals-and-output.md) under names such as `sim.out`, so the shell's truncation is published when the task starts. 1b1435e had kept the earlier content, and lost the killed task's output.

The replaced version is now listed as `overwritten` if the task's process or its last writer dies of a signal, or if the peer stops first. The death of a helper that has not written last lists nothing.

Keeping the earlier content until the task ends was rejected: the output of every rerun could no longer be followed, and a killed rerun's output would not be under its name.

Cost: one commit for such a task. If the peer itself crashes, the replaced version is only in history.
