# `symlink` and `stat` failed with `ESTALE` after another workstation changed a file's owner

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/interleavings/create_over_a_file_with_a_new_group_gives_eexist`, `TestScenarios/clients/stat_succeeds_during_remote_chowns`, `TestScenarios/clients/open_and_listxattr_succeed_during_remote_chowns`

Creating a name that a file with a new group had taken gave `ESTALE` instead of `EEXIST`. Under continuous `chown`, 3 of 24,000 `stat` calls failed.

A lookup that finds a new owner answers `ESTALE`, because the kernel checks `chmod` and sticky directories against its cached owner. The kernel repeats a
call only once, and never for the name that it creates.

Those two kinds of call use no cached owner, so they now get the entry, and the next other call gets the `ESTALE`. The same load later failed
read-only opens and reads of extended attributes, which are now exempt too. Other calls can still fail if the owner changes again during their repetition. Cost: such a lookup reads `/proc`.
