# The ring above its capacity

## Problem

The leader's [budget of requests](leader-request-rate.md) is a constant. A member whose machine takes fewer never reaches it, so the pacing never starts. `TestOverloadModel` gives each member a limit of messages a second, on
the fake clock. With 9,000, and 245 clients that went from 10,000 commits a second to 60,000 for 3 s, the ring collapsed and **stayed so after the load had fallen**: commits took 3.3 s and rising, and no read ended.

The chain: a client's batches in flight grew with the square root of the latency, so the queues grew until a relayed request took 500 ms. Every client then repeated its requests at the leader, probed all members, and
had the leader confirm its reads. Each remedy sent more to the one member that all need.

## Changes

| Change | Why this way |
|---|---|
| A client's interval between batches is at least its latency over 16, for each one in flight. That leaves about four | A fixed window would make a save wait for another's lease holder. The least of four latencies ignores such waits |
| That latency is at least the time without any result | At a sudden start no answer has told the client anything yet |
| The leader's rate of requests counts probes | A leader that was busy with probes never reached the rate at which clients use relays |
| A relay waits while any result comes from the leader, for up to 3 s. A client probes a quiet relay before it leaves, and allows for its last latency | Slow was taken for dead |
| A relay's probe of a follower is hedged after 50 ms, and no longer given up | Each reader of that batch then asked the leader |

A dead relay is still left after 164 ms. If only the leader's messages to one relay are lost, the longest call is 707 ms instead of 554.

## Results

Each column adds to the one before. A run has 0.3 reads for each commit, and starts from an idle ring. The figures are the commits a second and their median in the overload's last second, and the median two seconds after it. One run each.

| Clients; messages a second; commits offered | Before | The interval | The silence, and probes in the rate | Waiting relays | Hedged probes |
|---|---|---|---|---|---|
| 245; 9,000; 10,000 and 60,000 | Collapsed | 60,089 at 133 ms; 34 ms | | | |
| 245; 9,000; 20,000 and 40,000 | | Collapsed, with probes in the rate | 40,162 at 89 ms; 52 ms | 40,042 at 95 ms; 58 ms | |
| 245; 6,000; 10,000 and 40,000 | No end within 200 s of real time | Collapsed | 40,417 at 269 ms; 69 ms | 40,324 at 286 ms; 69 ms | |
| 495; 9,000; 20,000 and 40,000 | | | | | 38,581 at 215 ms; 79 ms |
| 495; 6,000; 10,000 and 40,000 | | | No commit at all | 31,105 at 1.1 s; 1.6 s. Reads stall | 24,947 at 1.9 s; 2.3 s. Reads stall |

**The last row is still a collapse**, and the hedged probes did not help it, although they removed its 2,994 calls of `ring.ConfirmLeadership`. We did not trace it. The model shares a link equally among connections
and charges each message, so the one connection between two members gets a 500th of it, where TCP would put the waiting messages into one packet. A real leader took about 20,000 requests a second with 70% of its network's thread.

The model has no cost for CPU time, no leases under change and no stores. On 245 machines the ring took 60,000 saves a second with no failure, and was not overloaded, so none of this has been measured on separate machines.
