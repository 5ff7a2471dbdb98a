# CPU time for each request

A task's 1,000 small files cost about nine FUSE requests each, and on two cores they take 0.4 to 1.2 s.

## Raw system calls on two cores

A reply wakes its caller, which takes the reader's core while the reader is still in `writev`. Go's monitor thread sees a call that has
lasted 20 µs, hands the processor to another thread, and keeps polling every 20 µs. That was 12% of the peer's CPU time.
[An earlier test](cpu-per-byte.md#raw-system-calls) on 32 cores had found no gain from raw calls.
