# One append of over 128 MiB, or a large one through io_uring, can be split by another workstation's

- **Status:** open
- **Rank:** 3
- **Found by:** a developer (a model), while fixing [torn appends](append-torn-or-misread.md)
- **Test:** `TestScenarios/guarded_files/append_above_the_join_limit_is_one_version`

Every byte is kept, once and in order, but another workstation's append can commit between two parts of the call.

The kernel splits a call into requests of 1 MiB or 256 segments, and none says that another follows. The peer joins them in memory, which is limited to 128 MiB, and takes the call's length from `/proc`, which does not show io_uring.

Joining a longer call in pieces was tried with that fix, and its last piece never filled. Two other ways were rejected without being built. Staging the call in blocks must copy up to 2 GiB to an unaligned offset in each attempt to commit,
which never wins against a busy appender. Waiting after each full request of unknown length would leave a stream of such requests uncommitted. Append under a lock if it matters.
