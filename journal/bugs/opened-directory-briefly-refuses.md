# Just after a `chmod` on another workstation has opened a directory that other programs are walking, a call can still get `EACCES`

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/directory_modes/remote_chmod_opens_a_directory_beside_other_readers`

Beside three processes that walk the directory without pause, one or two opens in 100 that directly follow the `chmod` are refused. A lone reader was not refused in 2,378 opens, but [is on an overloaded machine](../lease-and-directory-tests.md#a-lone-reader-is-refused),
after about one change in 50, if the directory's entries change in bursts.

The cause is that of [a related bug](closed-directory-stays-searchable.md): the kernel applies another thread's older reply, discards the caller's own, and checks the old mode. It refuses without another request,
so the daemon has nothing to correct. FUSE has no notification that sets a mode.

**Failed attempt.** A GETATTR read the directory again whenever a later one had arrived meanwhile. That left 5 refusals in 2,927 opens, because a reply can still be overtaken after the daemon has sent it. It also makes
every reply in a directory without a lease wait until no new request arrives, which has no bound on a busy workstation.
