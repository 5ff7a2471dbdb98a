# An unsaved write to an empty file survived the same user's later truncation

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), with a random comparison against a local disk
- **Test:** `TestScenarios/local_writers/truncation_of_an_empty_file_removes_an_unsaved_write`

A process wrote to an empty file beside a reader, `: >file` ran, and the writer closed. The file had the write.

The truncation went through another inode and withdrew the write from its change set. The content had not changed, so the writer's `close` took a shortcut and saved its whole view.
A set from which ranges are withdrawn now gets its own editor, which rules that shortcut out. Cost: that save is a merge.
