# An ordinary user's mount point can be a writable local directory for milliseconds of a start

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestUserMountPointIsNeverWritable` in internal/mount

Where user namespaces are unavailable or the parent is not writable, a program can create files in the directory just before the mount hides them. A peer that runs as root is not affected.

Such a user can mount only through `fusermount3`. By its source, that requires `access(".", W_OK)` with the user's own IDs, which the kernel decides like a create by another program of that user.
[Moving the directory aside](../mount-points.md) meanwhile needs a writable parent, and moving it back needs a mount namespace, because the kernel renames no mount point.

**Dropped attempt.** A build refused to mount where the directory cannot be moved aside. It ran as an ordinary user with a stub for the helper, because only root could open `/dev/fuse` on that machine.
In the user's own directory nothing changed. Below a directory of root's, as for `/mnt/studio`, the mount point was never writable, but the helper never ran either: that peer would not start.
By reading, neither would `demo` and `cluster up` of any ordinary user where user namespaces are restricted. Those setups follow the manual and work today, so the attempt's own bug is worse.

Mounting on a hidden sibling and making the mount point a symlink to it was not built. It also needs a writable parent, and changes every canonical path.
