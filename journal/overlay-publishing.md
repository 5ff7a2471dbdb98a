# Overlay: publishing buckets instead of blocks

## Problem

Tapestry publishes each object: every holder leaves a pointer at each hop toward each of three roots, and refreshes it
every five minutes. The studio has about 170 million blocks (40 TB in blocks of 256 KiB, and 20 million root blocks).

## Options

The overlay does not know what a key stands for, so both options are the same code with different key counts:

    go test ./internal/overlay -v -run TestScale -scale-nodes 1000 -scale-keys KEY_COUNT

There are 1,000 nodes on the in-memory network, and each key has three publishers. Figures are per node, as mean
(maximum). Bytes include frame headers, but not TLS or TCP. The clock is simulated, so the machine's load has no effect.

| Keys | Pointers | Heap | Sent for one publication of all keys |
|---|---|---|---|
| 4,096 buckets (3 seeds) | 106 (358-432) | 25 KB (100 KB) | 10.9 KB (34 KB) |
| 262,144 blocks, or 64 GiB (1 seed) | 6,795 (26,491) | 1.2 MB (4.7 MB) | 360 KB (1.0 MB) |
| 170 million blocks (extrapolated, not run) | 4.4 million (17 million) | 780 MB (3.0 GB) | 230 MB (650 MB) |

Heap is the pointer count times the measured 231 and 177 bytes per pointer. Both runs stored 25.9 pointers per key, so
the extrapolation is linear.

## Decision

Buckets. Publishing blocks would take 13 times an idle peer's whole memory budget on the mean node, and 0.8 MB/s of
refresh traffic from each. Buckets cost 36 bytes/s whatever the data size. The price is that a pointer no longer proves
that its publisher has a given block, so a reader may ask a holder in vain and needs the multicast as a last resort.

## Other costs at 1,000 nodes

The same three seeds. A later run of one seed, after the join change in overlay-repair.md, gave the same means.

| Measure | Result |
|---|---|
| 1,000 concurrent joins, at 0.05-0.5 ms one way | 48-70 ms of simulated time; every table is complete when the last returns |
| Hops to a root, 10,000 routes | Mean 2.55, p99 4, maximum 4-5 |
| Idle traffic | 114 bytes/s and 1.1 messages/s |
| Addresses called in five idle minutes, the transport's idle timeout | 85 (94-95) |
| Until no table routes through any of 50 silently failed nodes, without traffic | 96-108 s |

The busiest idle node sends 1.9 KB/s. It is the only seed in this test, so it starts every node's position check.

Detection without traffic is slow because a node sends one probe every two seconds. It does not delay a route, which
probes a hop that stalls for 100 ms, or a lookup, which hedges to another root after 10 ms.
