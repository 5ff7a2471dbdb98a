# A purge can fail an unrelated save that is in progress on a paused workstation whose disk is over 90% full

- **Status:** open
- **Rank:** 1
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** none yet; it was found by reading

[The fix](purge-destroys-open-save.md) keeps a local copy of a large save until it commits, unless less than a tenth of the disk is free. Without that copy, the `close` gets `EIO` and the bytes are not kept.
