# An ordinary user's mount point can be a writable local directory for milliseconds of a start

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestUserMountPointIsNeverWritable` in internal/mount

Where user namespaces are unavailable or the parent is not writable, a program can create files in the directory just before the mount hides them.

`fusermount3` requires write permission on the mount point, and [moving it aside](../mount-points.md) needs both. Refusing to start would close the window, and
take the mount from every such user. A peer that runs as root is not affected.
