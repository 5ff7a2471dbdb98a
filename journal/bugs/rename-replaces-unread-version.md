# `pumalo mv` and `Rename` replace a version that their caller never read

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestRenameRefusesATargetThatWasSavedSinceItsRead` in test/endtoend

A rename names two paths and no content, and `pumalo mv` has read neither file. So there is no earlier version for it to be stale against: it replaces the current one, atomically,
as `mv` does. Refusing every replacement would break the save by rename. `mv -n` and `RenameNoReplace` never replace, `put --replaces` names a version, and the replaced file stays in `log`.

That argument does not cover a Go program that reads the target, puts a temporary file and calls `Rename`, as an independent tester (a model) pointed out. It can use `Put` with the version that it read. No check of `Rename` was tried.

`publish` and `import` differ, because a directory of files is often a copy of earlier versions. They now refuse what they have not seen.
