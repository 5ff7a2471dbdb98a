# The set-group-ID bit of a file that its group cannot execute differed from ext4's after a create or a `chgrp`

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestSetGroupIDWithoutGroupExecute` in internal/namespace, and `TestACLs/random_operations` in test/posix

A create in a set-group-ID directory by a user outside its group always cleared the bit. Linux does that only if the group may execute the file.
And `chgrp` asked whether the caller is in the new group, where Linux asks about the previous one. Neither depends on ACLs, and the bit has no effect in a mount.
