# A rewrite silently replaced a colleague's locked write, after the process's own locked save had been merged with it

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), with a seed of `TestModel` outside the default ones
- **Test:** `TestScenarios/merged_saves/rewrite_after_a_merged_save_is_refused_or_listed`

Two workstations each wrote a locked range of one file. The later saver took another lock, closed the file, and wrote it anew without having read the colleague's range. Nothing was refused or listed.

A lock moves the process's base, and left it confirmed if the current version was the user's own, although that one had the colleague's bytes. It now does so only if no other version came between.

Cost: a locked rewrite without a full read is also listed after several of the user's own `pumalo put`.
