# A lock file that another workstation had removed still showed one link

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/applications/lock_file_removed_on_another_workstation_has_no_links`, `TestScenarios/interleavings/lock_of_a_removed_file_shows_no_link`

The idiom open, `flock`, retry if `st_nlink` is 0 let two workstations into 29 of 75 critical sections together.

A lock ignored a current version that did not exist, and one that differed only in its attributes.

A lock now adopts the current attributes, shows no links for a removed file, and invalidates the kernel's copy. That is a field of its
own, because `IsUnlinked` also discards writes. No cost.
