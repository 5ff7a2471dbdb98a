# The purge of a renamed file keeps its refused save, and lists it, if another file has taken the old name

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/purges/purge_removes_the_conflict_of_a_renamed_file_whose_name_an_older_file_took`

`findKeptHolder` takes any later holder of the name for a save by rename. The plan lists the kept conflict, and a purge of that path removes it.

An attempt rejected a holder that had existed before it took the name. An editor's temporary file has too, so the purge of a backup then destroyed the refused save of a kept file. It was undone, because that loses data.
