# A running ring majority cannot commit when one in-sync member and most witnesses fail together

- **Status:** no fix exists
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestMajorityCommitsAfterAMemberAndMostWitnessesFail` in internal/ring (expected failure)

Writes wait until the member or half of the witnesses return, or until `pumalo ring confirm-stopped`.

Current reads must continue without a majority, and never be stale. So a member that is cut off together with most witnesses answers them
(`TestWitnessesOnTheMinoritySideKeepItReadable`). The majority sees the same silence whether those machines are dead or only cut off. If it committed, the second case would give
stale reads. Any rule that lets some minority answer current reads has a set of failures like this one; the choice of witnesses only makes it less likely, and always-on peers in
different zones are preferred. A closed connection is no proof of death either, because a firewall can send one.

The promise that keeps answers right wins over the one that five members tolerate any two failures.
