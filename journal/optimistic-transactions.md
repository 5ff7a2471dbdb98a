# One ring request for each path

## Problem

The ring holds no names, so resolving a path alternates between pointers and directory blocks. Asking the ring at each
component costs one quorum round trip per component, and the answers come from different commit indexes.

## Options

| Option | Ring requests at depth 6 | Verdict |
|---|---|---|
| Read each pointer as the walk reaches it | 7 | Not one snapshot: a walk can see both sides of a rename |
| Fix an index first, then read each pointer as of it | 8 | A snapshot, but slower still |
| Let the ring walk the path | 1 | Puts names and blocks in the ring |
| Walk on the pointers seen last, then confirm them all | 1, or 2 after a change | Chosen |

The counts are derived, and only the last option was built.

## Consequences

- A read runs at most twice. The confirming request fixes a commit index, and the second run reads as of that index, so a
  directory that changes constantly cannot starve its readers.
- A change needs no read at all. Each pointer that it used becomes a condition of its transaction, and a refusal returns the
  current pointers for the next attempt. A save in place is one round of block writes and one commit.
- A refusal such as `EEXIST` is a read, and is confirmed like one before the caller sees it.
- Read leases replace only the confirming step.

## Many writers in one directory

With compare-and-swap alone, n concurrent writers need about n²/2 attempts, each of which stores a directory version. So a
peer queues its operations by directory and commits each queue as one transaction. After two conflicts in a row it sends
them to the directory's overlay root. One conflict is not enough, because it usually means only an outdated pointer.

A forwarded operation carries a request ID, and the ring records its outcome, refusals included. Without the refusal, a
batcher could create a file, die before replying, and the origin's own attempt would report `EEXIST` for its own file.
