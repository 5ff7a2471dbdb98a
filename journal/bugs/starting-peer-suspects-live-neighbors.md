# A peer that had just started took live neighbors for absent, and refused a drain

- **Status:** fixed
- **Rank:** 3
- **Found by:** CI, in one run of five
- **Test:** `TestProbeReachesAServerRightAfterAFailedDial` in internal/rpc

`peer drain` exited with 4 in `TestScenarios/blocks/collection_after_a_suspend_with_an_open_file`, right after all peers had restarted. The harness had dropped its message.

A starting peer probes its former neighbors, some of which do not listen yet. After a failed dial, every request to that address fails at once for 50 ms.
On an idle machine those neighbors listen and join within that time. The peer's probes of them then failed without a dial, so it marked them as suspect, and
its multicasts left them out until the next round of probes. The drain counted two other machines, and needs three. `cluster up` had returned, because it asks only the first peer.

The overlay's probes now always dial. Other requests still fail at once, and the probe that follows such a failure opens the connection.

| Program | Refused drains, on a saturated machine |
|---|---|
| Unchanged | 0 of 220: there, no process starts within 50 ms |
| With the delay raised to 400 ms | 1 of 24, with "2 other machines are reachable, and 3 are required" |
| With the delay raised to 2 s | 3 of 60 |
| The same, with the fix | 0 of 60 |

That CI's failure had this cause is an inference from these runs. The harness now prints the message of a failed command and the nodes' logs.

Cost: a probe of a dead address is a refused dial. A node has one probe of a neighbor in flight, and routes nothing to a suspect.
