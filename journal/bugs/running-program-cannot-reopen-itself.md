# A running program got `ESTALE` from `/proc/self/exe` after another workstation had saved it in place

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/writes/running_program_opens_its_executable_after_a_save_in_place`

An open that reaches an outdated inode without a name kept that version only for a process with a descriptor of it. A running program has only a mapping.

It now also does so for a file that is being executed, unless the call names a bind mount. No cost.
