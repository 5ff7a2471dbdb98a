# `publish` applied attributes that the user had never changed in the copy

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/workflows/publish_keeps_a_chmod_after_a_put`, `TestScenarios/workflows/publish_saves_a_local_chmod_after_a_put`, `TestScenarios/workflows/publish_keeps_a_chgrp_after_a_second_get`, `TestScenarios/workflows/publish_keeps_the_modes_after_many_gets`, `TestScenarios/workflows/publish_keeps_the_xattrs_that_get_did_not_copy`, `TestScenarios/workflows/root_publishes_a_users_export_and_keeps_the_owners`, `TestScenarios/workflows/publish_saves_a_chmod_after_a_get_of_another_file`

It reverted a `chmod` after a `put` and a `chgrp` after a second `get`, removed group write after about 56 `get`s, deleted the extended attributes that `get` had not copied, and as root gave files to the user who had exported them.

[A publish](repeated-publish-changes-attributes.md) takes each difference from the fetched version for the user's change. The record had only one of the ways in which a fetch itself makes a copy differ.

It now also has the groups and modes that copies were given, the users who fetched, whether a copy lacks extended attributes, and the tree of its attributes after a `put`.
The first version applied those modes to exported files too, and so dropped a `chmod 600`, as a second tester (a model) found. They now apply only to a base that has a `get`.

Cost: optional fields, which earlier releases ignore. A publish cannot remove an extended attribute through a copy that `get` made, or change its group in exactly the way in which a `get` into that directory did. After about 56 `get`s that holds for modes too, and for the whole directory.
After a `put` over a version that was not fetched, and past retention, it changes no attribute of that file until the next fetch.
