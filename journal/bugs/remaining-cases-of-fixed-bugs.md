# Several fixed bugs remain at extreme sizes, on older kernels, or for files that release 0.2.0 wrote

- **Status:** open
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** none yet; each linked file names the tests of the part that is fixed

| Remaining case | Bug |
|---|---|
| Writes fail once 128 MiB of unsaved writes on one peer cannot be stored | [No space](no-space-during-compaction.md) |
| A save goes without its always-on copy after 1-3 s | [Placement](copies-stay-in-too-few-zones.md) |
