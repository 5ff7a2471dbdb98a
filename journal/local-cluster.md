# 1,000 peers on one machine

The target is 1,000 peer processes that are ready in 2 minutes, each idle under 60 MiB and 0.5% of a core. All figures are
from a 32-core virtual machine shared with other jobs, at a load average of 30 to 120.

## Process IDs were the first limit

The guess was memory. A trial with 200 peers showed 25.5 threads per peer, because Go sizes its scheduler for all 32
cores. 1,000 such peers would take 25,000 of Linux's default 32,768 process IDs. The launcher now sets `GOMAXPROCS` to a
share of the cores, at least 2 (now 1: [connections](connections.md)), once there are more than 16 peers. Peers with mounts share only among themselves.

| 200 peers, 5 s after the start, one run each | Default | `GOMAXPROCS=2` |
|---|---|---|
| Threads per peer | 25.5 | 9.0 |
| Private memory per peer | 17.2 MiB | 14.0 MiB |
| Ready | 4.4 s | 3.0 s |
| CPU per peer | 0.68% | 0.63% |

The CPU figure looked like a miss, but it was the start-up backoff loops: the same cluster later used 0.32%.

## Result

`pumalo cluster up --peers 1000`, then one 40 MB file copied between the two mounts, then idle:

| | New, 20 s window | New, 125 s window | Restarted, 125 s window |
|---|---|---|---|
| Ready | 17.8 s | 15.4 s | 15.6 s |
| CPU per peer, mean and p99 | 0.27%, 0.43% | 0.23%, 0.31% | 0.23%, 0.33% |
| Resident MiB, mean and p99 | 34, 43 | 34, 43 | 34, 42 |
| Of which private, mean | 13 | 13 | 13 |
| Resident MiB of the largest peer | 147 | 178 | 112 |
| Descriptors per peer, mean and largest | 200, 530 | 205, 552 | 192, 535 |

The largest peer was not identified; the two with mounts had handled the file and keep their caches. Almost all
descriptors are overlay connections.

## Addresses

Ports on 127.0.0.1 would have to stay free while a node is stopped, and concurrent clusters would race for them. Each
node instead has its own address in 127.0.0.0/8, and connects from it, so a firewall rule can also cut any pair.

## When `up` returns

At first it returned once the ring answered. The first write succeeded, but `status` right after it reported 786
unreachable buckets, which were still being assigned. `up` now assigns them and waits. Peers with mounts start last,
because they would otherwise assign all buckets to the first few peers.

## Which process is running

A recorded process ID can be reused, and `down` would then kill a stranger. The launcher asks the kernel who holds the
node's POSIX lock (`F_GETLK`), which is never out of date.
