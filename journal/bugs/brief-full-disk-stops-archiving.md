# After a disk was full for a second, a small cluster archived nothing for five minutes, and some blocks for hours

- **Status:** fixed
- **Rank:** 3
- **Found by:** a developer (a model), in a run of test/robustness with `-duration 15m -seed 8788099673631121276`
- **Test:** `TestArchivingResumesSoonAfterABriefWriteFailure` and `TestWritesToAFailingDiskBecomeRare` in internal/archive

Two of six peers had full disks for 1.3 s. Three minutes later 100 MB were still not archived, although two minutes are promised.

After one failed write of fragments, a peer counted as full for five minutes, so that its slots could go to others. Six peers have no others. The backoff now starts at 10 s,
and doubles up to five minutes until a write succeeds.

That alone still failed the new test in some runs. An encoder whose survey found a holder full recorded the bucket as settled, under the group token from before the failure. The same token
returned with the space, so the bucket waited for its next change, or six hours. A holder that has answered a survey as full now changes its tokens when it has space again.

Cost: a disk that keeps failing gets five more attempts in its first five minutes, and may get its slots back before each.
