# `restore` gave linked files the wrong content, or separated them

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/restore_separates_files_that_were_linked_later`, `TestScenarios/commands/restore_keeps_a_hard_link_below_a_renamed_directory`

A file was saved in place although a name that it had gained was meant to keep other content. An unchanged name was left out of the comparison, so nothing could be linked to it.

A restore now saves in place only if the file has gained no name and holds no other entry. Where a linked file has lost a name by a directory's rename, a second
comparison finds its unchanged names. Cost: that comparison reads the root block of every file.
