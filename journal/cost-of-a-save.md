# What one small save costs the cluster

## Problem

On 245 machines with two cores, 60 saves of 4 KiB a second on each took a cold load from 7.0/14.1 s (p50/p99) to 15.9/35.3, and the cores from 38% to 63% busy
([measurements](time-at-full-size.md)). The network's tunnel and the kernel charge for each packet, so the count of messages decides.

## Substitutes that no hedge explains

In that peak a peer took 53 writes as a substitute, and hedged under 20 copies. It also located 618 buckets, 12 for each substitution, and with the saves alone 56 for 3.9, or 14 for each.
A hedge starts no lookup, and a group of buckets that move together has about 16. So most substitutes were former members: a writer's cache of locations never expires, and after each move
of a group **every** writer sent one block to the peer that had left. That peer published the bucket, archived the block at once, and handed it over, which is about 200 calls with their relays.

A request now says that it is meant for a member. A former member declines it, and the writer looks the bucket up, which takes about six calls and one more round trip. If the lookup fails within 100 ms
the former member substitutes as before. Durability gains, because fewer blocks ever depend on a substitute.
