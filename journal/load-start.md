# The start of a load

## Problem

On 245 machines a task's 1,000 layers took 1.2 s in the farm, 3.8 s in the peak and 1.4-1.9 s in a crowd, where their 14 MB take 0.2 s of the link
([time at full size](time-at-full-size.md)). Nobody had traced them.

## Method

A temporary build logged every call, dial, lookup and wait, and slept for 1.2 ms before and after each call, since this kernel has no `netem`. It ran 96 peers and 25 mounts on one machine,
with shots of 24-40 MiB that keep all 1,000 layers. Each mount ran one cold task of `pumalo bench farm`, on one of two shots. The machine's load average was 35-55, so only the counts are reliable.
They are means over the 25 tasks of one run, from the task's start to its last layer. Two of the tasks are the first readers of their shots.

## Each change

| | Ring reads, each with a probe | Fetches from holders | From other readers | Swarm messages | Dials | Sum, without dials |
|---|---|---|---|---|---|---|
| 088713a | 77 | 189 | 133 | 81 | 52 | 557 |
| The leases on the names of preloaded directories, in one read | 35 | 191 | 129 | 83 | 59 | 473 |
| Also larger batches of the profile, and bundles from a proven source, in one build | 28 | 71 | 49 | 12 | 25 | 188 |

- **Most ring reads were not for pointers.** The first lookup of each directory requested the lease on its name, in the background, so no trace of waits had shown them.
- **A profile's window moved in small steps**: every 32 hits, or as soon as the budget had any room, and each step began with a batch of 32 files.
- **One wrong guess sent a batch to its holders.** Holders name the readers of a shot's parent directories too, which have read other shots. A block is now guessed at a second source, and at a third if that has proved to have such blocks.
  Proven sources get all guesses, in bundles of 512 KiB, and nobody is sent wants for them. Without the first readers, a task now asks holders about 35 times.

What remains on that machine: nine levels of directories before the profile is found, at two round trips each (90 ms); 75 ms until all layers have arrived, during which the task already reads; and
about 9,000 FUSE requests, which take the other 200 ms.
