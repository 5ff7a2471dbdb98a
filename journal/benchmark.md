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

## Production workloads on hundreds of machines

The small shot never fills a link, and its machines synchronize through files. At a deadline peak on 495 machines, where a save took 20 s
and a third of the tasks failed or did not finish, such a barrier is the first thing to break, and it is load of its own. The throw-away
generator of those runs also read nothing back, left unfinished tasks out of its percentiles, and exited in the middle of saves.
`bench crowd`, `farm`, `frames` and `overwrites` replace it.

| Question | Choice | Rejected, and why |
|---|---|---|
| Finding machine 0 | `--coordinator`, with retries | Its address in a file, as at 26137bb: needs a working mount |
| Giving up on a machine | After 20 s without a heartbeat; each machine bounds its own calls | A deadline for each barrier, as at 26137bb: it must exceed the slowest honest step, so one paused machine holds 499 others for minutes |
| Starting together | The release carries the time that remains until the start | A wall-clock time: needs agreeing clocks |
| Staleness | After an acknowledgement the writer tells the next machine the generation, which then reads the file | Merged histories: they excuse anything within the clock skew (200 ms on those hosts), and grow with every save |
| How much to read back during traffic | One save or frame a second for each mount, and every file at the end | Every save: 30,000 leased reads a second, and as many revocations, are another workload |
| Cold shots | A list in the run's directory records the writers, and the shots that runs have loaded | A flag that says so: a repeated command would report warm loads as cold |
| A third of the tasks cold | A task draws among its mount's new shots whenever the fraction would fall below a third | Plain Zipf: the popular shots repeat, and a writer's first task may be warm. Beyond three tasks for each shot, the report notes the shortfall |
| Plain TCP | After the traffic | Before it: it would open paths between machines that the first crowd must open itself |

The announced save has Zipf popularity among the 16 files, so the reader has often cached the previous generation. In `frames` the reader
also looks up the next announced name in advance, to catch a cached absence. The saves themselves go to the files in turn: with Zipf
popularity the first file would get 18 of a machine's 60 saves a second, and its own queue would set the latency.

The saves of a farm last one task interval longer than the tasks' starts. Otherwise the last round would load on an idle cluster.

### Checks of the benchmark

One shared 32-core virtual machine under other load; single runs unless a range is given.

| Check | Result |
|---|---|
| The task's CPU time for a GiB on tmpfs, two cores, the kernel's copy included | 0.55-0.71 s in three runs; 0.86-0.90 s with `--mmap` |
| Plain TCP between ten network namespaces, each capped at 200 Mbit/s, 64 MiB | 2.82/2.86 s (p50/p99) against a limit of 2.68; the headers are 4.6% |
| 100 processes started over 60 s, machine 0 after 30 s | All joined, and ran the 3,000 saves that were due |
| 500 mounts in one process | The JSON report has 11 KB without the peers' counters |
| One of four processes stopped during a farm | Reported as missing after the silence timeout |
| Of six peers of 62e90e5, one killed and one stopped during a farm | The report arrives, and the other four have no error |

### Mistakes found

| Mistake | Change |
|---|---|
| A mount whose peer was stopped still got files to read back. All machines waited one more timeout for it, and those files were never checked | The final read-back skips mounts whose latest operation failed. A peer whose metrics timed out is not asked again |
| After a peer unmounts, its empty mount point answers `ENOENT`, which counted as a stale answer (found by reading) | It is only an error if the run's directory is missing too |
| Merging kept three examples of each failure from every machine | Three in all |

### What it does not show

Shots do not change while they are loaded, so only saves and frames test staleness. A stale answer that ends before the announcement
arrives, about half a round trip, goes unseen. The wrong answers of a machine that is lost before it reports are lost with it, and there is
no report without machine 0. A process that has a call in a stopped peer's mount reports on time, but the kernel lets it exit only when
that peer continues or dies.
