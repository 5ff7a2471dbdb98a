# `get` removed the ACL of the file that it replaced, which gave its group the mask

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestACLs/get_keeps_the_local_ACL` in test/posix

`get` writes a temporary file, gives it the mode of the existing one, and renames it. With an ACL, that mode's group bits are the mask. So a file that
one named user could write became writable for its whole group, and a user whom an entry denied could read it. A file without an ACL gained its directory's default one.
This happened on local disks and in the mount.

`transfer.CopyAccessACL` now gives the temporary file exactly the replaced file's ACL. Cost: three `getxattr` calls for a replaced file, and one for a new one. An NFSv4 ACL is still dropped.
