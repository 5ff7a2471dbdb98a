# The benchmark's own design

`pumalo bench` must run on any file system, check every answer, and stay out of its own measurements.

## Checking

Content is a function of path, generation and offset, so nothing is stored for comparison and each 4 KiB page names the save that
wrote it. A file's size names its generation too, which makes `stat` checkable. Loaders only record what they saw and when. The
comparison with the acknowledged saves runs afterwards, so loaders share no state and the histories of several machines can be merged.

A half-written file during an in-place save is counted apart. On the saving mount POSIX requires it. On another mount it is a wrong
answer for Pumalo, but is not held against the other systems, which do not promise atomic saves.

## Mistakes found

| Mistake | Symptom | Change |
|---|---|---|
| The writer's first load of a shot counted as warm | That mount had never read the shot's library assets | It counts only under `all` |
| One Go processor per core | See below | 16 per core, at most 512 |
| A load ran for over 10 ms without being rescheduled | Go's monitor thread woke every 70 us and used a tenth of the generator's CPU, which a renderer in C does not pay | A load yields to Go's scheduler every 4 ms, on every file system |
| Pinned loads went through `.pumalo/at` | One OPEN round trip per file, which a render job on `mount --at` does not pay: 40 against 14 ms (single runs, shared machine) | Pinned mounts; `--history-directory` keeps the other path |
| The clean-up ignored the base-version rule | `ESTALE` on unlinking a scene that had changed since the process read it | It opens the file again first |

### The load generator was the limit

At 400 loads/s every variant of the in-memory FUSE server was overloaded alike, which pointed at the client. A goroutine in a short
system call keeps its processor until the runtime's monitor thread takes it away, so 32 processors allow little more than 32 calls in
progress. In-memory server, 8 mounts, warm loads, idle 32-core virtual machine, three runs, p50/p99 in ms:

| Client's `GOMAXPROCS` | 20 loads/s | 300 loads/s |
|---|---|---|
| 32 | 95/188, 46/144, 55/170 | 1347/2060, 728/1300, 994/1637 |
| 544 | 43/113, 52/154, 47/118 | 213/434, 168/313, 185/288 |

## What it found in Pumalo

Five saves failed in one of 18 runs. With a high save rate on one file, renames failed with `ESTALE` in most runs: a loader thread had
looked the file up before its own process's save and opened it afterwards, which moved the process's base version backward. Any program
that reads on one thread and saves on another could meet that. The mount now ignores such a read (`baseTable.recordRead`): 6 failures in
1,310 saves before, none in 3,930 after.
