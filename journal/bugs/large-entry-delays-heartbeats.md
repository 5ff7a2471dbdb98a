# A large publish over slow links between ring members stopped all commits until it gave up

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commits/large_publish_commits_over_10_megabit_member_links`

At 10 Mbit/s, a 3 MB entry caused 16 elections, and an unrelated `mkdir` waited 28 s. Heartbeats queued behind the entry for longer than the election timeout, and the client
repeated the batch at each new leader.

While a silent follower has 64 KiB or more unacknowledged, the leader now calls it on a second connection, and both count that as contact. Moving Raft's heartbeats there
was rejected: each response makes the library send the entry again to a follower that it is probing.

No cost on a healthy link. A follower of an earlier release still times out.
