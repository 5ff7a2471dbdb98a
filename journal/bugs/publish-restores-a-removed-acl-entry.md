# `publish` gave a user back the ACL entry that the tree had removed, or replaced the tree's ACL with an inherited one

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestACLs/publish_merges_ACL_entries` in test/posix

A fetched file's mode and ACL were merged with the tree's as two independent values, and each local difference replaced the whole value.

| After the fetch | Result of `publish` or `import --overwrite` |
|---|---|
| The tree removes a vendor, and the copy gains an entry for someone else | The vendor had access again |
| The tree runs `setfacl -b`, and the copy `chmod u+x` | The file's group got the old mask, although neither side had given it any right |
| `get` into a local directory with a default ACL, and no change of permissions at all | The inherited ACL replaced the tree's |

`acl.Merge` now applies only the entries that the copy has added, changed or removed. The fetch record lists the ACLs that copies of `get` had from the start, and those are the base of that merge.
Ignoring every ACL of such a copy would have needed no new field, but would also have ignored a deliberate `setfacl`.

A directory's ACLs are still one value: if both sides have changed them, `--overwrite` takes the source's.
