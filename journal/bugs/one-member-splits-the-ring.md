# One member with a restored or foreign state took peers away from a healthy majority

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/operations/restore_on_one_member_does_not_replace_a_running_majority`, `TestScenarios/operations/member_with_the_data_directory_of_another_cluster_cuts_off_no_peer`, `TestOldMembersStopBesideARestoredRing` and `TestRestoredMemberDoesNotServeBesideARunningRing` in internal/ring

After `ring restore` on one follower, two rings served at once, and mounts read "new", "old", "old". A member with another cluster's data directory cut peers off for good.

Clients adopted any membership with a higher version, the commands asked no member, and a data directory did not name its cluster.

- `ring restore`, `ring recover` and `init --backup` refuse while any member of the configuration or of the state answers.
- Members that were only stopped meanwhile would still form a second ring. So a leader, or a member without one, probes the members that it does not hear from. If one
  belongs to a later restore, it records that and serves nothing more. Its data stays, and `ring recover` returns to it.
- The data directory has the authority's public key, and a member refuses another's. A client follows another ring only if a restore formed it.

A tester broke the first fix twice. A backup that was tried without a network on a removed member, which later started with one, stopped the whole healthy ring. Members now
probe only their current membership, and a restored ring of one stops for good if its predecessor has a leader when it starts. And old members that do not know the new ring's address
kept serving, so a restarted peer could commit to them. A peer now saves the newest restored ring in `addresses.json`, and ignores older ones. Having the new ring tell the old
addresses was rejected, because any trial of a backup could then stop the real ring.

That second fix made a restored ring yield at any later restart, and so give up its acknowledged saves. It now yields only until its first save
(`TestRestoredRingWithSavesOutlastsOldMembersThatStartFirst`).

Cost: one probe of each silent member every 500 ms. A backup can no longer be tried on a machine that reaches the running ring. Old members that do not know the new address
keep running until they are revoked. A peer that has never met the new ring [stops if most other peers have](peer-misses-a-restored-ring.md).
