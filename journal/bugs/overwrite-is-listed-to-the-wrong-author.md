# After someone else's `chgrp` or rename, an overwrite was not listed to the content's author

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/workflows/overwrite_after_a_chgrp_is_listed_to_the_author`

The conflict went to the author of the last version, which may have changed only attributes or a name.

The peer now follows those versions back to the one that wrote the content. `du` [has the same mistake](du-charges-the-last-chmod.md).

Cost: one block read for each such version, for at most 5 s.
