# A stale save succeeded, unlisted, while any local process looked up another hard link of the file

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/shared_files/stale_saves_are_refused_beside_lookups_of_other_links`, `TestScenarios/shared_files/killed_writer_publishes_nothing_beside_lookups_of_a_log_link`, `TestScenarios/shared_files/descriptor_keeps_its_name_through_a_lookup_of_another_link_and_follows_its_rename`, `TestScenarios/shared_files/reopened_descriptor_keeps_its_name_after_a_read_of_another_link`

An `OPEN` names only an inode, and the mount took the name under which anyone had looked that up last. Beside a process that polled a published link, an editor's read or save was attributed to the link's name,
for which it had no base. The name also selects the save rule, so a link called `*.log` published a killed writer's bytes.

The mount now remembers each thread's last lookup of a file, and an open, `link` or `truncate` uses its own. A descriptor keeps that name. It follows a local rename, and a later version that has only one name.
A call without a lookup, as through `/dev/stdout`, takes the name of the descriptor that the caller or its closest ancestor has opened, and else that of the last open.
The first fix always took the last open's, so one `cat` of a link by any process let a killed writer be published again. [One case remains](reopen-takes-the-name-of-its-threads-lookup.md).

One kernel inode for each name was rejected, because the links of a file would no longer share mappings and unsaved writes. Reading the path from `/proc` was rejected for its cost on every open.

Cost: one map entry for each thread, at most 8,192, and 56 bytes for each inode that has been opened. The kernel must not cache the entry of a file with several names.
