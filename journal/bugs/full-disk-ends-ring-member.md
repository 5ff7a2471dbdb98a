# A ring member exited when its disk filled during a write of Pebble's manifest, and panicked on other errors of that write

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestMemberOutlastsAFullDiskDuringAManifestWrite` and `TestMemberReopensItsStateOnAFullDisk` in internal/ring

Pebble treats a failed write of its manifest as fatal. Every other write on a full disk only made the member wait for space.

A running member now repeats that write until there is space, and reports meanwhile that it cannot use its disk. Any other error of the disk ends the process with one message
instead of a panic.

The first fix missed the common case, as a tester showed on a real disk: the Raft log fails first, and the member opens its state again, which writes a new manifest. It now waits there too.

What stays has no safe alternative. A failed sync of the manifest cannot be repeated, because Linux may have dropped the pages, so the process exits and its service restarts it; so it
does if the disk is still full at a start. A node whose log or store reads as `EIO` refuses to start and keeps its data, because an I/O error proves no damage.

Cost: a member that is stopped during that wait takes the 15 s of its shutdown timeout.
