# Writes to `result.out` landed at the wrong offset, and its saves were not whole

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** the cases of `TestScenarios/job_outputs`, such as `TestScenarios/job_outputs/parallel_writers_of_a_log_name_keep_their_offsets` and `TestScenarios/job_outputs/killed_writer_leaves_the_old_job_output`

Four parallel `dd seek=` gave a wrong file in 7 of 18 runs. Two truncating saves were concatenated, and a killed writer replaced the old content. All of that worked on 1b1435e.

To [keep a killed task's output](task-loses-signals-and-output.md), the log rule had been widened to `*.out`, `log` and other names that data files have too. And on any log name, a write that continued its descriptor's
last one was an append, also where another descriptor had written beyond it at an offset of its choice.

The default rules are those of 1b1435e again. `pumalo run` marks its standard output and error with an `ioctl`, and only those descriptors become logs under the wider names. Setting `O_APPEND` on them was rejected, because
a task may seek in its output. A positioned write or an extension through any descriptor now ends the sequential writes of all others on that workstation.

Cost: a task's output under such a name is a log, so two tasks that write it at once are concatenated, and a killed one has replaced the old content, which [is listed](killed-task-replaces-a-result.md). A killed program that is no task loses its output in `*.out` again, as on 1b1435e, unless it appends or the name has the log rule. On a name with that rule, a write at the file's end is still an append to whatever
another workstation has saved meanwhile, as the rule says.
