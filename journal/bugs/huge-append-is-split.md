# One append of over 128 MiB, or a large one through io_uring, can be split by another workstation's

- **Status:** open
- **Rank:** 3
- **Found by:** a developer (a model), while fixing [torn appends](append-torn-or-misread.md)
- **Test:** `TestScenarios/guarded_files/append_above_the_join_limit_is_one_version`

Every byte is kept, once and in order, but another workstation's append can commit between two parts of the call.

The kernel splits a call into requests of 1 MiB or 256 segments, and none says that another follows. The peer joins them in memory, which is limited to 128 MiB, and takes the call's length from `/proc`, which does not show io_uring.

Joining a longer call in pieces was tried with that fix, and its last piece never filled. Raising the limit to 2 GiB was built and measured, in one run each. Beside ten remote appends a second, a call of 300 MiB stayed in one piece instead of 10, and took 3.0 s instead of 3.3 s.
But the peer's memory peaked at 1.2 GB instead of 0.23 GB, and unsaved writes are promised to take at most 128 MiB, so it was dropped.

That commit did not starve, so staging the call in blocks instead of memory may work; it was not built. Nothing helps io_uring: waiting after each full request of unknown length would leave a stream of such requests uncommitted. Append under a lock if it matters.
