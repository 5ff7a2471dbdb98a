# The Go client's `Rename` replaced a colleague's save that its caller had not read

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestRenameRefusesATargetThatWasSavedSinceItsRead`, `TestRenameReplacesWhatTheSameClientPutAtThePath` in test/endtoend

A program read a file, put a temporary one and called `Rename`. A save in between was replaced, although the mount refuses the same calls.

A `Client` now remembers what it last read at each path, and sends that with a `Rename` onto it. As on the mount, the peer refuses it unless the content is unchanged, deleted, or the
same user's from that workstation. The temporary file stays.

The first attempt checked only the author of the newest content, and did not advance the record at the client's own `Rename`. A second tester (a model) found that an own append hid a colleague's save, and that
a second `Rename` of a colleague's file was refused. The peer now checks the saves back to the read, and `Put` and `Rename` advance the record.
A third found false refusals in that, after 256 own versions and after a colleague's `chmod`; both are fixed. [Two more ways](rename-misses-a-save-behind-a-new-file.md) to hide a save were fixed later.

`pumalo mv`, and a `Client` that has not read the target, have no earlier version to be stale against, like [`cp`](save-without-a-read-is-unchecked.md). `mv -n` never replaces.

Cost: memory for up to 100,000 paths in a `Client`. A program that means to replace a colleague's save must open the target again first. The fault tests' unconditional rename
now uses a `Client` that reads nothing. A 0.2.0 peer ignores the new field.
