# A repeated `publish` reverted a colleague's attributes, or dropped the user's own `chmod`

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/transfers/second_publish_keeps_a_colleagues_attributes`, `TestScenarios/transfers/publish_saves_a_chmod_back_to_the_fetched_mode`, `TestScenarios/transfers/publish_of_one_attribute_keeps_the_others`

These were gaps in the first fix of attributes. A publish advanced the base past a version whose attributes the local copy never got, so they then looked like the user's change. The mode
that `get` gave stayed in the record for good, and all extended attributes were kept or replaced together.

The record now notes outdated attributes, and its base then stays. It forgets a fetched mode once another is saved, and extended attributes merge by name.

Cost: until the next export, a directory with outdated attributes cannot change one back to its fetched value, or past retention change any of a file that has a later version.
