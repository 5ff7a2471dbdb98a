# `rm -r` continued in another directory when its path was retargeted

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/commands/recursive_rm_stays_in_its_directory`

`latest` was retargeted during `rm -r /latest/render`, and the command deleted the new version's frames. Each transaction resolved the path again.

The first step now returns the directory's identity, and each later one requires it. The command stops with exit code 3 otherwise. No cost.
