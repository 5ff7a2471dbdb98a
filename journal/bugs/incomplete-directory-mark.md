# An import finished a read-only directory too early, and a later publish undid a `chmod` of an unfinished one

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/clients/import_resumes_in_a_read_only_directory`, `TestScenarios/clients/publish_keeps_the_mode_of_a_directory_from_an_interrupted_import`

A directory that a transfer creates has a hidden mark until it gets its permissions. It got them although an entry was left out, and the mark outlived a `chmod`.

A read-only directory now keeps the mark while an entry of its batch is left out, and a `chmod` or `chown` removes it. No cost.
