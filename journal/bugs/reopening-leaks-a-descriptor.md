# A ring member on a nearly full disk leaked two descriptors a second

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestOpenOnAFullDiskLeaksNoFile` in internal/ring/state

With space for Pebble's manifest but not for its options file, the member opened its state again every 500 ms, and leaked 19 descriptors in 10 s.

A `pebble.Open` that fails after the manifest leaves that file open, and the goroutine of its compaction scheduler running. Nothing outside Pebble can end that goroutine.

So the opening no longer fails there: it waits for space for each file that it writes, as it did for the manifest. Another error that spares the manifest but keeps hitting those files would still leak.

Cost: a member that is stopped during that wait takes the 15 s of its shutdown timeout.
