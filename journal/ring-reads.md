# Linearizable pointer reads in one round trip

## Problem

A read that no lease covers is on the path of a shot load. Raft's ReadIndex takes two round trips in sequence: client to
leader, then leader to a majority. The leader also parks a goroutine for each waiting request.

## Options

- **Confirm at the leader.** ReadIndex, with one round of heartbeats shared by all waiting requests. It is commit `94a209b`.
- **Witnesses.** The leader answers at once from its applied state, on the connection's reader. At the same time the client
  asks two followers for their terms. If neither has left the leader's term, no later leader had been elected when the read
  began. The leader need not wait for its commit index, because only its own apply acknowledges a commit.

`pumalo bench ring --phases single,reads --duration 2s`: five members with TLS and the load generator on one otherwise idle
32-core VM, three alternating runs.

| | At the leader | Witnesses |
|---|---|---|
| One caller, median, ms | 0.45, 0.51, 0.38 | 0.22, 0.22, 0.23 |
| One caller, p99, ms | 0.84, 0.89, 0.64 | 0.42, 0.46, 0.48 |
| 16 clients, 2,048 callers, thousand reads/s | 569, 540, 810 | 1,259, 704, 714 |
| The busiest member's CPU per read, µs | 6.5, 6.9, 5.9 | 3.0, 3.7, 3.7 |
| 600 clients, 2,400 callers, thousand reads/s | 56, 52, 37 | 89, 41, 53 |

The guess was that witnesses would lose with 600 clients, which coalesce almost nothing and send three requests in place of
one. The two are within the noise there. That row includes the clients' TLS handshakes.

## Decision

Witnesses. Confirmation at the leader stays as the fallback when a witness is down, cut off or 3 ms late, and the client
then picks another witness.

## Roofline

A request costs the leader tens of microseconds of system calls and wake-ups on this VM, and a pointer costs one cache miss.
So the rate depends on how many reads share a request. A client keeps two requests in flight, and later reads join the next
one. A read never joins a request that was already sent.

## Why 600 clients are slow

`pumalo bench ring --clients 600 --callers 2400 --duration 15s --phases reads`, once, on 12 cores of a shared machine:
37,800 reads/s. The cores were full. The load generator took 5.3, the four witnesses 4.5 and the leader 1.8, which is 50 µs
for each read. In the leader's profile, system calls were 44%, the scheduler 15% and answering the query 5%.

Four callers with two requests in flight share almost nothing, so a read is nearly three calls, and one machine pays for
both ends of each. The ring's own code has little left to give, and nothing was changed. Sharing requests between peers would
need a relay, which adds a round trip to each read that leases do not already remove.
