# A purged small file can return to three disks, if an absent workstation was renaming it

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** none for what is open, whose path is not traced. `TestRefusedRenameStoresNoPurgedContentWithALaterEpoch` covers the path that is fixed

A workstation is paused within a rename in a contended directory, and root purges the file meanwhile. The rename then fails with `ENOENT`, but 25 s later `grep` still finds the
content in the block stores of three peers. No name or version ID that users know leads to it. An ordinary collection should delete the block, and the next purge its bytes; neither was tried.

It happened in 2 of 24 trials on real processes, and in 0 of 24 with 62e90e5, which is too few to show a difference. The path in those two was not traced.

One path is fixed. The root of a small file contains its content, and an origin's [prediction](../busy-directories.md) stored a new root, drafted from the last version that it saw, with the epoch that it knew then.
The erasure spares blocks with a later epoch than the purge. A prediction now omits such a root, and the batcher stores it. The 24 trials were not repeated.

By reading, a direct commit does the same, also at 62e90e5. A fix could stamp a draft with the epoch at which its base was last confirmed, or demand another erasure when a drafted file turns out to be purged, as a refused save does.
