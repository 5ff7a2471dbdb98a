# `fsck --read-data` verified the page cache and not the disk

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/blocks/fsck_finds_corruption_below_the_page_cache`

A byte of a cached segment was flipped on the device, and the check listed no problem. The scrub and the verification before a hand-over read the same way.

All three, and the fragment store's scrub, now use `O_DIRECT`. Evicting the range first was rejected: the kernel skips folios that are in use or extend beyond it. A block that is
intact only in the page cache is written again from there.

Cost: these reads always reach the disk, and open the file once each.
