# Refusals and reports revealed paths and sizes in private directories

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestRefusalsAndListingsHidePrivateDirectories`, `TestReportsRevealNothingOfUnreadableDirectories` in test/control

Checkout refusals, `du`, `quota list`, `log`, `stat` and `ls` applied no permission to what they named. They now leave out what the caller may not list.

Cost: an ordinary user's `du` omits private directories.
