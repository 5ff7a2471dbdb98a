# Overlay: keeping routing tables complete

## Problem

Tapestry has no leaf set. A key has one root, and a multicast reaches every node, only while no table has an empty slot
that a live node could fill. Seeded tests compare every table with the full member list. They found three ways to lose
that invariant.

## Overlays that form separately

After a power cut every peer may start alone. The test starts 3-102 nodes at once, each knowing one earlier node, and
requires one overlay within 30 s. Each row is 80 seeds.

| Change | Seeds that fail | Time to merge |
|---|---|---|
| None | 3-4 of 8 (only 8 were run) | |
| A probe names the other entries of the receiver's slot | 43 | |
| After a failed position check, probe every primary three times | 49 | |
| Both | 44 | |
| A requested position check no longer replaces a scheduled one | 0 | 1-3 s |
| That, with either or both of the first two | 0 | 1-3 s |

The first two were wrong guesses: they assumed one overlay whose tables filled slowly. Printing each node's neighbor
count showed instead three separate overlays, of 3, 14 and about 45 neighbors, that stayed apart. Scheduled checks
alternate between a seed and a neighbor at a doubling interval. A check that a neighbor requested took a turn and
doubled the interval too, so the one node whose seed led to another overlay could skip it for minutes. Only that fix
was kept.

## Backups after a join

A joiner was announced to the nodes that lacked its prefix, as in the paper. The second node with a prefix therefore
reached other tables only through later probes, and the failure of the first hid it. Killing two of 3-8 nodes directly
after they joined lost a publication in 3 of 2,000 seeds. The announcement now covers the prefix that the joiner shares
with its third-closest node: 0 of 2,000. At 1,000 nodes the joins took 57 ms of simulated time, against 61 ms before.

## A multicast whose delegates have all failed

With 30 of 120 nodes failed, a multicast missed live nodes in 2 of 72 seeds. When a slot's three entries failed, the
sender asked eight neighbors once for suggestions, which are limited to the three best nodes of a slot and may have
failed too. It now asks every neighbor that has the slot for all nodes that it knows there, and probes them in parallel: 0 of
150 seeds. Only a failed slot pays for this.

## What remains

For some seconds after a partition heals, a node that was declared dead is in no table, and no multicast reaches it.
Dead nodes are probed every six seconds. Readers cover the gap by retrying; see simulation.md.
