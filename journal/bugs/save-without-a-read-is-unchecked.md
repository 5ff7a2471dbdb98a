# `cp` of an old copy replaces a colleague's save, and a name that was deleted since the read is created again

- **Status:** no fix exists
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownLimitsOfSaves/copy_of_an_old_version` and `TestKnownLimitsOfSaves/name_that_was_deleted_since_the_read` in test/posix

**How it shows.** Both succeed, unlisted. The replaced or deleted version stays in history. Only a copy over [a scene file](copy-over-a-scene-is-unlisted.md) is listed.

**Why no fix exists.** `cp` has read nothing on the mount, and its source does not say which version it came from. The request is that of every render that replaces a frame, so
refusing or listing it would do so for each of those. `pumalo get` and `publish` carry the version, and `pumalo checkout` keeps others out.

A create replaces no version. A process that has read a lock file or a result which someone then removed must be able to create it, and could not renew its base by reading a name that
does not exist. git's `index` is written under git's own `index.lock`; checking it too failed 2 of 8 workflows. Appends, attribute changes and locked ranges apply to the current version, and
replace none of a colleague's bytes.
