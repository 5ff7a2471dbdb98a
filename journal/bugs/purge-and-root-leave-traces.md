# A purge leaves names, open files and absent disks, and a new root directory is world-writable

- **Status:** no fix exists
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** none; the manual promises none of these

- A directory's old version is named by the hash of its entries. Removing a name from it would change that hash, and with it what a commit index or snapshot names. Readers skip the entry. The audit must name what was purged.
- A peer cannot take back what a running program has read, or erase a disk that is switched off. That peer erases when it returns.
- A file that is open for writing may hold unsaved work of its own. The purge exits with 1 and can be repeated after the close.
- A new root directory is like /tmp because no user or group is known yet, and a local cluster of an ordinary user has no root. The sticky bit protects what each user creates, and root can `chmod` it. An independent tester (a model) agreed with the first three points, and noted that this one is a chosen default, which could be changed.

The default stays. The manual states it, and its setup has the `chmod 755`. An ordinary user's `mkdir` at the top of a new cluster works with 0.2.0, and scripts and scenarios rely on that. No promise says otherwise,
and the default shows or destroys nobody's data. A mode of 0755 for new clusters alone would also need a stored mark, because the root has no version before its first change.
