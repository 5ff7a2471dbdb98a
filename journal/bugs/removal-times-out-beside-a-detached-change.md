# `rmdir` or `rename` can wait 30 s and get `EIO` after a short outage, beside local changes below its directory

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/short_outages/directory_changes_get_no_eio_beside_short_pauses`, which needs a race

`TestConcurrentCalls` in test/posix failed in this way once, with four to six runnable threads for each core. Twelve threads that create, move and remove a few directories, while the ring pauses
for 1.3 s of every 2 s, got it in two of four runs of 45 s on a69f8f8, and in one of four on 62e90e5. Those runs completed 1,127 to 1,622 calls, against 1,940 to 2,925 on 62e90e5; that difference is unexplained.

The peer logs "wait for the return of an earlier change in the directory". The removal waits in `waitForRepeatedWalks`, before its commit, for a detached change that has committed.
By reading, it holds directory locks meanwhile that other changes wait for. Why the committed change does not return is not isolated.
