# A second reader could use the settings of a mount while `INIT` stored them

- **Status:** fixed
- **Rank:** 3
- **Found by:** a test that failed now and then
- **Test:** `TestSlowInitStartsNoSecondReader` in internal/mount/fusechannel

go-fuse stores the negotiated settings without a lock, and a slow `INIT` made the channel start another reader. The reader of `INIT` now counts as available.

No cost.
