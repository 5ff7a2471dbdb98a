# An ordinary user's mount point can be a writable local directory for milliseconds of a start

- **Status:** no fix exists
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestUserMountPointIsNeverWritable` in internal/mount

Where user namespaces are unavailable or the parent is not writable, a program can create files in the directory just before the mount hides them.

Without a user namespace, such a user can mount only through `fusermount3`. By its source, that enters the directory and requires `access(".", W_OK)` with the user's own IDs, and mounts afterwards. The kernel decides that check and
a create by another program of that user from the same mode and the same IDs, so at that moment both pass or both fail.

So the directory would have to be out of those programs' reach meanwhile. [Moving it aside](../mount-points.md) needs a writable parent, and moving it back needs a mount namespace, because the kernel renames no mount point.
Closing the parent instead would lock out the helper too, which resolves the path as that user.

What is left is not to mount at all, which would take the mount from every such user. A peer that runs as root is not affected.
