# A size of 0 selected the default, and `~` in a path made a directory of that name

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestLoadConfigNamesEachMistake` in internal/node, `TestUsageErrorsNameTheirCause` in cmd/pumalo

`disk_cache = "0GiB"` cached up to 10 GiB, and `capacity = "0GiB"` or `join --capacity 0` took half of the disk. The decoded configuration used zero for a missing key, and so it did for rates and durations.
`data_directory = "~/data"` and `--dir=~/data`, which bash does not expand, created a directory called `~`.

Both are now refused by name, and so is a path that starts with `$`. The check finds the keys by their types, so it covers later ones.
Expanding `~` was rejected: a service's home is not that of the administrator who wrote the file, and a node that has its data in `./~` would have started on an empty directory.

Cost: a node with such a file does not start until the file is corrected. The error says how.
