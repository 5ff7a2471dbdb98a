# Tests failed on a busy host with "1 peers on distinct machines are reachable"

- **Status:** fixed
- **Rank:** 3
- **Found by:** CI
- **Test:** `TestFailedReaderSavesNothing` in internal/localapi, under pauses

`replicationtest.Start` created its buckets in one attempt, whose poll has a timeout of 1 s on the real clock. It now repeats that, as a node does. With pauses of 1.2 s (`SIGSTOP`) every 3-30 ms, 1 of 72 runs failed before, with CI's message, and none of 72 after. Pauses every 150 ms failed nothing.

`TestRandomFaults` once failed because three clients with `--timeout=1s` could not remove their pinned mounts. The error was discarded, so the cause is a guess: all clients unmount at once, and a peer serves them in turn. The final unmounts are now repeated after a timeout, and any other error is reported.
