# What a publish of an export replaces

Export a shot, edit one file, publish the directory: every file that a colleague had saved in between went back to its
exported content, with exit code 0. `--base` prevented it, for those who had kept the commit index. `import --overwrite`
did the same, and so did both after `get`. The base has to be remembered without the user's help.

| Where to remember it | Result |
|---|---|
| A manifest file in the export | Not built. Exports are deliveries, and `diff -r` against the tree must stay empty |
| The user's state directory, by local path or inode | Not built. Lost by `cp -a`, `sudo` or another machine, and never cleaned up |
| An extended attribute on each file | Not built. Blender and most editors save by rename, which drops it from exactly the edited files |
| Nowhere: match the local size and time against the path's history | Not built. It recognizes only unedited files, and only within retention |
| **An extended attribute on each directory** | Survives saves by rename, `mv` and `cp -a`, and goes away with the copy. A hidden file stands in where attributes cannot be stored |

ext4 gives an inode 4 KiB of attributes, so the record cannot list every file. It holds one commit index per source
directory. A pointer carries the index of its commit, and a rename commits a new version, so "changed since" is one
comparison that needs no history. The earlier tree is read only to excuse a change of attributes.

The first design advanced that index after the user's own publish. That is wrong for an import, which skips files at one
commit and saves the others at a later one: a colleague's save in between would count as seen. It is also wrong for a name
that the colleague added meanwhile. The record lists the user's own commits instead.

A stale file that the user did not edit could be skipped instead of refused. But someone who publishes an old export in
order to roll back would then get exit code 0 and no rollback. `import --overwrite` is the form that saves the rest.

A deleted file is created again, because restoring a removed directory from an export must work and loses nothing.

`put` already names its version. `restore` and `mv` replace what their arguments say, and neither follows a fetch.
