# What `import --delete` may delete

## Problem

A repeated import or export brought deleted shots back. Deleting whatever the source lacks, as rsync does, would also delete what a colleague has saved in
the tree since. An import already knows which versions its source has seen, but that record is kept with each local directory, or under its inode, and so is gone with a deleted one.

## Options

| Option | Result |
|---|---|
| Delete what has the caller's name and host as its author | Not built. The same user also saves through the mount, and those versions were never in the source |
| Remember every commit of an import in the record of its top | Not built. 20 million files are 5,000 commits in each pass, and a record has 128 |
| Find the deleted directory's record by its destination alone | Not built. It would delete what the same user has imported from another source |
| Use the parent's base for its subdirectories | Not built. A publish advances that base without having seen them |
| Link each record to its local parent and its destination, and record the commit of a complete export (chosen) | The links are written with the records that an import writes anyway. A deletion of a directory reads all of the user's records once |

Each file then goes through the comparison of `--overwrite` itself, so the two cannot disagree. Three cases are stricter, because a missing local file is weaker evidence than
an edited one: a file that the caller cannot read, the directory of an interrupted first export, and one that only `get` has filled.

An import's dry run drafts the real transactions and discards them, and hashes only the files whose size is unchanged. The tests run every mirror as a dry run first, and require the same paths and counts.

## Measurements

One run each, on a busy machine with a local cluster: an import of 25,000 tiny files took 2.3 s, and its repetition as a dry run 2.0 s. A pass that found 14,889 unchanged and deleted 10,111 took 1.3 s.

## Independent test

An independent tester (a model) ran both mirrors on a local cluster: beside symlinks, mount points, an unreadable directory, and a colleague's saves, renames and moves.
It found [one loss, on a case-insensitive disk](bugs/export-deletes-another-spelling.md). No dry run wrote anything, also through a peer of the last release.
