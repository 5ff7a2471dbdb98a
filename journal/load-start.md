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

## Tasks without any prediction

In a peak on 495 machines, with 088713a, the layers took 3.5 s at the median and 22.6 s at p90. About 45% of the peers had missed 600-2,400 lookups in their two tasks, and the others 200-300, each
a ring read of 51 ms and a fetch. We had expected a task without a profile to be the cause, but such a task misses about 40. The peers' counters showed two groups, which the fake tree then reproduced:

- **A wrong profile.** They had loaded 6,000 names and used 13-20. A process that also read other files had probably made a profile for a directory above the shots. Its roots cost more than their estimate, so they exceeded the start allowance.
- **A debt.** They had wasted over 100 MB, under the allowance that a profile raises. That ends with the profile, and the process's next load began before it had been quiet for 3 s.

So slow tasks overlapped, and overlapping tasks lost their predictions.

| On the fake tree | Before | A reserve for the walk's roots and small files | Also a window for streams in debt |
|---|---|---|---|
| Missed lookups of 1,000 layers after a wrong profile | 1,043 | 20-32 | The same |
| Of a whole second load | 1,346 | 50-58 | The same |
| Share of its caches that was not proposed | 0.53 | 0.53 | 0.03 |
| MiB wasted, of 196 read | 69-70 | 69 | 69-70 |

The reserve is 2 MiB and a hundredth of the bytes read. Every root that the walk predicts counts toward it, so it adds nothing to the waste of a walk that is itself wrong.

Not kept: carrying the spent part of an allowance over when that falls. It also proposed the caches, but let the walk waste 103 MiB. And a reserve that is always open took room from the data of a task that waits for nothing, so it opens after eight missed lookups.

A merge then let a profile's files use that reserve, since they were planned after the walk in one pass. The test of the wrong profile failed in a quarter of its runs, which showed it.

On real machines, the most lookups that one peer missed in a peak were 2,441 before (32 peers), and 539 and 453 afterwards (64 peers). Those counts include the read-backs of saves, and the later build also ends a profile's trace sooner.

## Textures during a crowd's layers

On 495 machines the textures took 12.0 s, and the caches, which are as large, 10.7. The walk did not leave `layers/`, since nothing showed that the task would. At the first texture it therefore
found three levels of directories in sequence, and predicted one directory until the task entered a second.

In a crowd, a subtree with 128 used files and no other suffix now counts as one kind of a shot's files. The walk loads the roots of its siblings, and their files of up to 1 MiB, within half of the allowance. A task that reads tiles wants those
files whole too. All textures would fill more of the link, but a farm's first tasks look like a crowd.

| On the fake tree | Without | With |
|---|---|---|
| MiB of other kinds that are proposed when the layers end | 0 | 10 |
| MiB that are proposed after four textures | 5 | 58 |
| Missed lookups of textures | 10 | 0 |
| A sparse task's wasted share of its bytes | 0.05-0.06 | 0.06-0.07 |

At first a sparse task also expected to read all of a sibling, and wasted up to 0.23 on caches. The start allowance of 24 MiB bounds the gain: the layers' idle 2 s would carry 120 MiB.

## What remains

On the one machine: nine levels of directories before the profile is found, at two round trips each (90 ms); 75 ms until all layers have arrived, during which the task already reads; and
about 9,000 FUSE requests, which take the other 200 ms.
