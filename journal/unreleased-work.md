# Work that followed 1b1435e and was not released

Commit 26137bb holds everything that was built after 1b1435e. CI refused that work twice, and its own commits were not kept.
The next commit removes its features and speed work, because testers had meanwhile shown that plain use lost confirmed data.

| Removed | Its journal files, in 26137bb |
|---|---|
| The swarm and its scheduler | swarm.md, swarm-designs.md, crowd-model.md |
| Deltas and compression | content-defined-blocks.md, republish.md |
| Readahead across files, and the tuning of profiles and of the CPU time for each byte | readahead.md, cpu-per-byte.md |
| The throttle of background transfers | background-traffic.md |
| `pumalo prefetch` and `pumalo tasks` | prefetch-command.md |

Its fixes were kept, and each has a file in [bugs/](bugs/README.md). Removing the features was less work than picking the fixes back: the fixes
span about forty packages, and the features about ten. Only `internal/replication/fetch` had both. It was restored from 1b1435e, and the proof of absence,
the shared searches, the purge fence and the allowance for congested links were ported onto it.

The [swarm](swarm.md), [readahead](readahead.md), the throttle and the work on [CPU time](cpu-per-byte.md) have since been ported onto those fixes. Deltas, compression and the two commands
exist only in 26137bb.
