# After `chmod 700` of a directory had returned, a user on another workstation could still open a file in it

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/directory_modes/remote_chmod_closes_a_directory_beside_other_readers`, `TestScenarios/directory_modes/remote_chmod_spares_groups_capabilities_and_working_directories`, `TestRevokedAttributesAreNotInvalidatedAgain` in internal/mount

It happened to about one open in 100 that directly followed the `chmod`.

Only the kernel checked search permission. It discards the reply to a GETATTR if the inode was invalidated, or another reply was applied, while the request was in flight, and then checks the old mode. One source was
the timer of a lease that had already been revoked. The other is a reply to another thread, which was read just before the commit.

A revocation now stops that timer. For 10 s after it has seen a directory's mode or owner change, the daemon also checks each lookup in it, with the caller's current groups and capabilities. A cached subdirectory needs no lookup, so
a caller who has just been shut out waits until those entries have expired. 13 of 1,410 opens leaked before, and 0 of 1,203 after. [The opposite error](opened-directory-briefly-refuses.md) remains.

Cost: within 200 ms of the change, a `stat` of the directory by a user who may no longer search it waits for the rest of that time.
