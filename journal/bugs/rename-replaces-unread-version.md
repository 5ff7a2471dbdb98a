# `pumalo mv` and `Rename` replace a version that their caller never read

- **Status:** no fix exists
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** None

A rename names two paths and no content, and the program that calls it has read neither file. So there is no earlier version for it to be stale against: it replaces the current one, atomically,
as `mv` does. Refusing every replacement would break the save by rename. `mv -n` and `RenameNoReplace` never replace, `put --replaces` names a version, and the replaced file stays in `log`.

`publish` and `import` differ, because a directory of files is often a copy of earlier versions. They now refuse what they have not seen.
