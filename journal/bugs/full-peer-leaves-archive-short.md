# With one full peer of six, `status` showed the archive as complete although it did not survive three holders

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/blocks/archive_with_one_full_peer`

Three holders then took up to 9 of 80 files with them.

A block counted as archived with half of its parity: 5 of 6 or 6 of 8 fragments, of which three holders can leave too few.

It now also needs three fragments more than restore it. Otherwise its bytes are unarchived, and the state is `too_full`, which `status` lists. Fragments still give way to saves, as
documented. A member without space is [replaced](failed-disk-counts-as-a-copy.md) if any peer has some.

Cost: none in speed or format.
