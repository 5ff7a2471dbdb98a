# A writer sends a large file once

## Problem

A writer sent every block to its three holders. On 245 machines with 500 Mbit/s, a shot of 1 GiB took 80 s, and the writer sent 3.0 times its size
([time at full size](time-at-full-size.md)). A frame of 2 MiB needs 0.1 s of the link that way, and 0.035 s if it is sent once. The holders' uplinks were idle meanwhile.

## Options

| Option | For | Against |
|---|---|---|
| A chain in which each holder stores at the next, and passes the answers back | The fewest messages | One holder's word would count for three. A slow one hides which of them is late, and receipts, purge tokens and declines would all need forwarding |
| The others fetch the block after the first has synced it | No new method at the first | Two syncs in sequence, and a hung disk stops all three copies |
| **An indirect store**: the writer still calls each holder, but names a source in place of the data | Every rule of a store stays as it is, since the holder itself answers. The source serves from memory, during its own sync | Two more calls for each block, and two more round trips |

Only the last was built. The source sends both other copies. A chain of three would take as long, and have one more link that can break.

| Decision | Reason |
|---|---|
| The first large block of a save goes directly | A save of one block would only lose the round trips. A production shot then costs about 1.15 times its size |
| The indirect stores begin when the source reports the delivery | Starting them with the source's request saves a round trip, but their wait would depend on the writer's backlog |
| An indirect copy that waits too long for its source becomes a direct one, and not a substitute | The fault is the source's, and a substitute costs over 100 calls |
| A target that has not answered after 15 ms reports progress. One that stays silent is hedged like a direct copy | At first every indirect copy waited 0.5 s. An existing test then failed in 7 of 30 runs, whenever the writer was a holder and the one indirect target was paused. A short timeout followed by a direct copy still took 151 ms of its 150 |
| The source keeps a block in memory for 50 ms after its sync | Otherwise a fast disk makes it read and hash the block for each target. Not measured by itself |
| Each attempt has one request whose result counts | The result of an indirect store that was given up is ignored, so no holder is counted twice |

## Results

On the fake clock, with uplinks of 60 MiB/s, no delay and free syncs. One run each, of `TestWriterSendsALargeFileOnce` and its neighbors. The writer is itself a holder of some blocks.

| | Direct | Indirect |
|---|---|---|
| 2 MiB among 16 peers: copies sent; time | 2.63; 88 ms | 1.25; 49 ms |
| 50 MiB | 2.89; 2.41 s | 1.01; 0.89 s |
| All of 8 peers save 15 MiB at once, on full links: copies sent | | 1.03 |
| 15 MiB, while one of 6 peers is cut off, nine runs | 2.4-2.9; 1.1-1.7 s | 1.5-1.8; 1.4-1.9 s |

**A holder that falls silent costs a long save about 0.3 s more.** The blocks whose source it is wait for it before they go to their other holders.

With real processes, 12 peers on one machine at a load average of 250, and stores in memory, a file of 256 MiB gave these. The builds alternated, and differ in other changes too. The source did not yet keep its blocks in memory.

| | Direct | Indirect |
|---|---|---|
| Copies sent | 2.76, 2.76, 2.79 | 1.01, 1.00, 1.00 |
| Seconds | 1.54, 1.78, 2.39 | 1.67, 2.22, 1.69 |
| CPU seconds of the writer | 2.3, 3.4, 2.8 | 2.0, 2.3, 2.1 |
| Of all peers | 6.1, 8.6, 7.8 | 8.3, 9.0, 8.4 |

## On 64 machines

Two cores and 500 Mbit/s, one run each, on different hosts. The builds differ in other changes too.

| | Direct, 8 writers | Indirect, 5 writers |
|---|---|---|
| Seconds to write a production shot, median | 43.5 | 26.6 |
| Bytes that its writer's peer sends, over the shot | 2.98 | 1.28 |

The mean peer passed on 0.14 shots for the writers, and so did each writer for the others. That leaves about 1.15 for its own shot. At most 61 of a writer's 7,500 indirect copies were resent. No run had full links.

## An independent test

An independent tester (a model) stopped all nine peers of a local cluster after each `close`, and searched their segment files for the saved bytes. Meanwhile one or two holders at a time were paused for up to 2.5 s,
or killed and restarted. The load average was about 200. Bytes that were never saved counted zero copies.

| Cluster | Saves of 0.5-4 MiB | Kills, pauses | Blocks with 3, with more, with fewer copies | Slowest save, s |
|---|---|---|---|---|
| Plain | 159 | 11, 29 | 1,366, 69, 0 | 1.7 |
| Three zones, two always-on peers, two full peers | 181 | 13, 23 | 1,498, 51, 0 | 1.5 |

- After a last save the writer and one or two of its last block's holders were killed at once, and another peer read every file. In 2 of 11 runs that last file gave `EIO`. The writer can itself be a holder, so three kills can take
  [all copies of a new block](bugs/three-holders-fail-within-seconds.md). The second run counted such a block; the first had not looked.
- A file was saved and purged while one or two holders were paused with its stores in their sockets. Within 9 s of their return no peer's disk had its bytes, in three runs.
- Beside peers of 62e90e5 nothing was forwarded or steered, and all 457 small and both large saves had three copies.

**One fault, in speed.** The answer to an indirect store was dropped once its block was finished. So the writer never learned that its hedge had been unnecessary, and the target stayed marked as late, which made further hedges free.
With every tenth store stalling for 150 ms, 60 saves on the fake clock made 17-22 substitutes, and direct ones 3-5. With every fifth stalling, the fix takes 19-23 hedges to 3-4.
