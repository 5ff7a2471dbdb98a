# Hard links and renamed parents defeated checkouts and quotas

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestHardLinksAndMoves` in test/control, `TestRefusalsAgreeWithAModelOfPaths` in internal/checkout, `TestQuotasAgreeWithAModelOfLinksAndRestores` in internal/quota

A file with several names had no recorded directory. It now records each. See [file locations](../file-locations.md) and [checkouts and quotas](../checkouts-and-quotas.md).

Cost: format level 3. Only root renames a directory above a quota.
