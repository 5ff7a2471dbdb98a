# The purge of a renamed file keeps its refused save, and lists it, if another file has taken the old name

- **Status:** no fix exists
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/purge_removes_the_conflict_of_a_renamed_file_whose_name_an_older_file_took`

`findKeptHolders` takes any later holder of the name for a save by rename. The plan lists the kept conflict, and a purge of that path removes it.

An attempt rejected a holder that had existed before it took the name. An editor's temporary file has too, so the purge of a backup then destroyed the refused save of a kept file. It was undone, because that loses data.

No rule can tell the two apart. `mv f leaked; mv template f; purge leaked` must remove the conflict of f. `mv f previous; mv incoming f; purge previous` is a save with a backup, and must keep it, since it may be the only copy of that work.
They are the same calls on the same bytes, and differ only in names that users choose freely; the test above has the first, and `purge_of_a_backup_with_any_name_keeps_the_conflict_of_its_file`, which passes, the second. Keeping the conflict can be undone by a second purge, and removing it cannot.
