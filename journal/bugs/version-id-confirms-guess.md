# `stat`, `ls` and `log` showed the version ID of an unreadable file, which confirms a guess of its content

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/caveats/version_id_of_an_unreadable_file_is_withheld`

The ID is a hash without a salt. It is now all zeros for a user who can neither read nor write the file, then or today. A writer needs it for `put --replaces`. Cost: `log` and `ls --at` check today's permissions of each file.
