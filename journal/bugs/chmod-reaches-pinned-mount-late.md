# A `chmod` reached the files of a pinned mount 30 s late

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/caveats/chmod_reaches_a_pinned_mount`

The kernel kept a file's entry for 30 s. It now keeps it for 1 s, like a directory's. Cost: a lookup, and a ring read, for each file that is used after a second.

A running task still has up to 30 s, as the manual says. Its files never time out, so that tasks reuse the kernel's caches, and checking all of them each second would put every cached file of every workstation on the ring.
