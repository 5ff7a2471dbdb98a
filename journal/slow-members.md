# Slow ring members, and the phases of a commit

## Problem

[On 245 machines](time-at-full-size.md#relays-owners-and-tiles-on-245-machines), hypervisors took 20-64% of some members' CPU time. The ring fell from 190 entries a second to 18-56 with a starved leader, and to 19-75 with
three starved followers. Nothing reacted: a leader handed over only when one write of its log took a second, and a follower left the in-sync set only after one lag of 100 ms, or when most of its lags exceeded 20 ms.

The 190 were no limit of a machine. While relays were in use the leader kept one entry in flight, and an entry takes a round trip and a sync, or about 5 ms.
