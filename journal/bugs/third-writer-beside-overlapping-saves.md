# Beside two overlapping truncating saves, a third local writer's append can overwrite bytes of the save that wins

- **Status:** open
- **Rank:** 3
- **Found by:** a developer (a model), with a random comparison against a local disk
- **Test:** `TestThirdWriterBesideOverlappingRewrites` in internal/openfile

4 of 5,000 [random sequences](truncations-of-several-local-writers-differ.md) of three processes give neither the file of a local disk nor exactly one whole save. The default 1,000 seeds have none of them. Each has overlapping truncating saves and a further writer of the same user.

That writer's append or truncation takes its offset from the version of the later truncation, and is also applied to the earlier save, which may close last. In those four, the bytes that it replaced are ones that a local disk drops too.

Tried: setting an empty save's size to 0 at its rival's unsaved truncation, so that both versions give one offset. A third process's append then overwrote another, and the change was dropped. Each save would need its own copy of every other writer's unsaved appends.
