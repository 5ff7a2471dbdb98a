# `link` can get `ENOENT` for a source that exists, while a local `unlink` removes the file's only other name

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/moved_names/link_succeeds_beside_unlink_of_another_name`

It failed in 7 to 19 of 400 deliberate races. Nothing is changed, and a repetition succeeds.

By reading: a lookup that is answered after the unlink's commit gives the kernel a link count of 1. The kernel then subtracts one for the unlink, and refuses a count of zero without a request.
[The race with another workstation's `link`](link-through-descriptor-misses-a-name.md) ends in the same check.

Tried: until the peer had answered the unlink, every reply for that file had the earlier count. 8 of 400 still failed, against 7 without it. The kernel subtracts only when the caller runs again, after that answer, and does not tell the peer when.
