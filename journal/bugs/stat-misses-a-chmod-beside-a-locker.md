# A `stat` right after a `chmod` showed the old mode, while other programs locked and saved the file

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), in a run of test/robustness with `-duration 15m`
- **Test:** `TestChmodThroughAnOlderFileInvalidatesTheCurrentOne` in internal/openfile

It showed once in a million recorded calls. A stress program with two lockers, a `chmod` and `stat` loop and an `access` loop showed it in 3 of 15,500 rounds. The committed mode was right.

A file that is open at two versions has two inodes. A change through one gave its attributes to the other without telling the kernel. The next lookup then saw nothing to
invalidate, and the kernel discards the attributes of a lookup that overlaps another request, so it kept the old ones. This cause is from reading the code; the stress program had no failure in 41,900 rounds with the fix.

The change now invalidates the attributes of those other inodes. Cost: one notification for each.
