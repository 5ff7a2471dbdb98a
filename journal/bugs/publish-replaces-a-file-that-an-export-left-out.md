# `publish` replaced a colleague's file that a second `export` had left out

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/workflows/publish_by_another_path_keeps_a_file_that_the_export_left_out`

The exported path had come to name another directory. The export kept an edited local file, and a publish by the new directory's other path replaced the file there, which had never been fetched.

The base of the kept name had only the old directory's inode, so by the other path the whole directory's base applied.

Such a name now also gets a base in the new directory, at which nothing was seen. Cost: two of the 64 bases for each such name.
