# `cp` or `mv` over a colleague's scene file was not listed

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/shared_files/copy_over_a_colleagues_scene_is_listed`, `TestScenarios/shared_files/unlink_and_create_of_a_colleagues_scene_is_listed`

A process that has read no version [cannot be refused](save-without-a-read-is-unchecked.md), and listing every such save would list each rerendered frame. Scene files are not rendered.

Such a save of a name with the scene rule, in place or by rename, now lists the version that it replaces as `overwritten`, if another user or another workstation made that.

The first fix missed `mv` from another file system, `install`, `tar -x` and `cp --remove-destination`, which unlink the name and create it again. Such an unlink now remembers the version,
and the same process's next use of the name lists it. A plain `rm` lists nothing. [`rsync` is still missed](rsync-over-a-scene-is-unlisted.md).

Cost: one more commit for that save, and none for a new scene or one's own. A farm that regenerates `*.usd` files on changing workstations gets a conflict for each, unless `pumalo save-rules` removes the pattern.
