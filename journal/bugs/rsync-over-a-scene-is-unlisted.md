# `rsync` over a colleague's scene file is not listed

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/shared_files/rsync_over_a_colleagues_scene_is_listed`

`rsync` opens its destination read-only, reads nothing in a local copy, and then renames over it or, with `--inplace`, rewrites it. A process's first open for reading counts as a read,
so the save is not [a blind one](copy-over-a-scene-is-unlisted.md). The replaced version stays in history.

Telling the two apart needs the first read of each scene file to reach the peer. Every layer of a shot is a scene file, so that would cost warm loads their page cache.
