# Commands trusted any mount's socket and its replies, and followed symlinks that replaced local directories

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestSocketOfAnotherUsersMountMustBeNamed` in internal/mounttable, `TestCommandsRefuseTheSocketOfAnotherUser` in test/tasks, `TestExportRefusesNamesThatLeaveItsDirectory` and `TestScanFollowsNoSymlinkThatReplacesADirectory` in internal/transfer

Found by reading. Any user can give a FUSE mount Pumalo's type and any socket as its source. `run` executes descriptors from the reply, and `export` used its names unchecked.
A scan, and the source of a hard link, went through paths of several components, in which a directory's owner can place a symlink while root works there.

A socket is now taken only from root's or the caller's mount. `run`, and an ordinary user's commands, check the server's user. An export checks each name, and both it
and the scan go from descriptor to descriptor.

The task launcher was reviewed with these, and needed no change:

- Only the assembly program holds the capability. It reads no plan, mounts nothing, and needs a grant for its process and user from the running peer.
- The stage that reads the caller's plan has a capability only in the caller's own user namespace. It drops that on the thread that executes the command.
- The peer's attacher takes mount points from the kernel, and resolves the write paths with the caller's permissions.
- The peer opens the caller by process ID only to learn when it has exited. A reused ID can only keep that user's own tree retained for longer.
- The lookup of write paths at WHEN decides on placeholders, which the caller reaches only through the view's permission checks.
