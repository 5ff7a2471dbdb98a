# Another user's truncation of an empty file discarded unsaved writes, whose `close` then succeeded

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), with seed 128 of the save model
- **Test:** `TestScenarios/local_writers/write_to_an_empty_file_survives_the_truncation_by_another_user`

One user wrote to an empty file, another on that workstation ran `: >file`, and the first closed. The bytes were neither saved nor listed. Had the file had content, the `close` would have been stale and the bytes listed.

Truncating an empty file keeps its content's sequence number. The writer's change set took its still current base as proof that the save was its own user's, and withdrew its writes.

A set now follows a save through another inode only if that is its own user's. The writes are saved, as after such a truncation on another workstation.

Cost: a local disk would discard them.
