# Statistics of one task

An artist needs to see why one load was slow. The peer's metrics sum all readers, and `top` has neither times nor sources.

## Whose call is it?

| Option | Result |
|---|---|
| Count by view | Rejected: tasks at one commit index share a view, so a render node's reports would mix |
| A private view for the task | Rejected: it starts with cold names, so it measures a slower load than the one in question |
| The caller's user and ancestry | Chosen. `/proc` is read once a second for each calling process of that user. It misses orphans, and a container that a daemon starts |

Only the task's own calls contribute paths, so no access check is needed for the report. The process that fills views
contributes bytes, but neither paths nor time.

## Where did the bytes come from?

Attributing each read to where it found its block says "memory" for nearly everything: of 480 reads of two cold files
(120 MiB, six peers on one machine), 478 waited for no block, because readahead had loaded it. Carrying the task through
readahead, profiles and the swarm would touch every scheduler. Instead, while a recording is open, the peer notes the source
of every block that it loads, for any reader, in a table of at most 65,536 hashes. A read looks its blocks up there. The same run
then shows 59 MiB from the local store and the rest from five peers. What predictions fetch and nothing reads is not counted.

## Who prints?

`run` replaces itself by the command, so nothing is left to print. A detached reporter would keep that, but would print after the
shell's prompt, and `2>file; cat file` would race. So with `--stats` the process waits for a child, like `time`. Go does not tell who sent a signal,
so `SIGINT` and `SIGQUIT` are forwarded only outside a terminal's foreground.

A wrong guess: setting `SIG_IGN` by `rt_sigaction` passes an ignored signal to the child. The runtime resets each signal that it
believes it handles after the fork, so `signal.Ignore` is needed. The test of the process state found that.

## Cost

`run -- true` took a median of 63 ms without the flag and 70 ms with it (worst 176 and 134 ms; 30 alternating runs each, 32 cores at a load
average of about 70). While nothing is recorded, each call and each block load has one more atomic load. That was not timed.
