# The small shot, and processes that outlive their loads

On a quiet machine the just-published loads of `bench shot-load` took 374-465 ms, against 285-306 at 62e90e5, and its warm loads 207-251 against 184-200. [The suspects](readahead.md#the-small-shot) were guesses.
This benchmark runs all loads of a mount in one process, which also writes the shots. An application that stays open all day is similar.

## The trace

Both versions logged every FUSE request and call. These are means over 24 just-published loads, on 16 peers with 8 mounts and a machine with a load average of 65. They include any load that overlapped on the same mount.

| For each load | 62e90e5 | Before these changes |
|---|---|---|
| Lookups over 0.15 ms; their sum | 27; 29 ms | 118; 149 ms |
| READs over 0.15 ms; their sum | 20; 26 ms | 40; 57 ms |
| Reads of the ring; fetches | 42; 74 | 122; 163 |
| The other lookups, each | 13 µs | 17 µs |

Most loads waited at 20-90 lookups, and four at 190-450: **at every file**. A build that logged the budget, and the state of each missed name, found these causes.

| Cause | Evidence | Change |
|---|---|---|
| Earlier loads had filled the allowance of 24 MiB for good | 7 MB of roots and 12 MB of data were unused. They came from walks of the library and the sequence, which many loads together seem to use throughout, and from profiles with several loads | [A reserve for the walk](load-start.md) |
| Those walks filled that reserve too | It held 6-17 MB on seven mounts of eight, and its limit is 2 MiB | The directory that a pass starts from has a reserve of 1 MiB of its own, which also covers headers |
| A file that the process had written was marked as missed only by its last lookup. That is the open's, which the `stat` has just filled | 1,130 of about 2,600 missed lookups were of such files, including those of saves | The mark lasts until the open |
| Lookups waited for the planner's lock | A warm load had 74 slow lookups for 24 misses, and 12 passes. That machine was overloaded, and the logging lengthened the passes | A cached lookup or an open that finds the lock held queues its record |

## Each change

| Change | Measure | Without | With |
|---|---|---|---|
| The directory's reserve | The benchmark, one run each: most slow lookups in a just-published load | 267 | 103 |
| | Missed lookups on all mounts | 4,178 | 3,783 and 4,019 |
| | A fake tree, after the budget is full: missed lookups for 200 files | 202 | Under 30 |
| The lasting mark | A fake tree: missed lookups of 200 written files | 200 | Under 30 |
| The queue | Not measured by itself | | |

With all of them, one run at a load average of 250 still had 3,870 missed lookups. So they remove the worst loads, and have not been shown to close the gap. On a quiet machine the p99 then fell from 574-775 to 483-574 ms, where 62e90e5 takes [363-396](time-at-full-size.md#one-machine).

## What remains

- **A shot's first directories.** Each costs three waits in sequence: itself, its version directory, and its first file. 62e90e5 loaded the subtree at the lookup of the shot, which also
  [leased other writers' files](readahead.md). The walk now leaves a directory only after a quarter as many uses outside it.
- **Tiles.** 62e90e5 fetched the first block of every file of up to 1 MiB, and so up to four times what a task read.
- **A writer's own directories** are skipped until it has read four files of each.
- **Concurrent loads of one process** share one position and one budget.

## Options not taken

- Credit for each used root, or charges that lapse. A task that reads every second file would then waste as much as it reads.
- A task for each thread. Threads of a pool take turns at one load.

## A second trace

Both versions logged each FUSE request's handler, on a machine with a load average of 50-90. Each cell is the mean for one of 100 loads, in two runs of the older builds and one of the last. A slow request took over 0.25 ms, which
includes about ten preemptions.

| For each load | 62e90e5 | d4a30f0, with the new spinning | With the changes below |
|---|---|---|---|
| Slow lookups of files | 9, 11 | 31, 25 | 18 |
| Slow READs | 12, 11 | 20, 19 | 13 |
| Median lookup; open, µs | 20-21; 34-36 | 26-27; 45 | 22; 40 |

The last column also has fewer locks in the mount, which explains its last row, and the directory prefetch that was then removed.

| Cause | Change |
|---|---|
| One trace held many loads. It had at most four sessions, and shared the later loads as the first one's profile, whose waste filled the budget | [Bursts](peak-cpu.md#profiles-of-a-process-that-also-saves) |
| After a load behind a profile, the walk rested for the first eight files of the next | A gap of 250 ms ends that |
| A peer's own directories needed four files each | One is enough in a small directory, during a load. Missed lookups of written files fell from 546 to 364, the saves' own included |

The small shot's own command, in three alternating runs at a load average of 150, which is too noisy to rank the last two:

| Median/p99, ms | 62e90e5 | d4a30f0 | 1b28e3ba |
|---|---|---|---|
| All loads | 158/342, 179/562, 228/527 | 241/506, 225/491, 243/586 | 210/716, 220/551, 189/375 |
| Just published, median | 189, 227, 264 | 307, 308, 342 | 292, 306, 248 |

**A gap remains.** With both versions running at once, just-published loads took 280 ms against 252, in one run. They wait for 3.5 tiles of files up to 1 MiB, which 62e90e5 fetched at up to four times the bytes read, and for the first file of each asset.

**Not kept: a missed directory brings its subdirectories**, up to 16 and 4 below each. It should have saved the waits along a shot's search paths. Missed directories stayed at 884 against 886, partly because a predicted directory
started no prefetch of its own. And entering the shots' parent leased the directories of other shots, which the tests forbid.

**The next frame through `pumalo run`** seemed 7 ms slower in the benchmark, whose task is the `pumalo` program itself. Its load of a local copy was 5 ms slower too, in one run. With `cat` as the task there is almost no difference:

| Medians of 21-29 alternating runs, ms | 62e90e5 | d4a30f0 | Now |
|---|---|---|---|
| `true` | 11.9 | 11.7 | 12.5 |
| `cat` of 300 files | 21.4 | 20.9 | 21.9 |
| The same after saves of eight of them | 22.0 | 23.2 | 26.0 |

## A third trace, on the quiet machine

Both builds logged every FUSE request, on 16 peers with 8 mounts and Linux 6.18. Each cell is the mean for one of 100 loads, in two runs. A slow request took over 0.3 ms.

| For each load | 62e90e5 | d022bbe |
|---|---|---|
| **Median/p99 ms** | 266/440, 241/384 | 290/536, 300/583 |
| From a reply to the thread's next request, ms | 210, 189 | 220, 223 |
| Slow lookups; their ms | 8.4, 8.3; 6.7, 6.5 | 20.8, 19.6; 20.0, 18.5 |
| Slow READs; their ms | 10.7, 8.8; 9.1, 6.7 | 12.4, 11.7; 11.0, 10.9 |
| The other lookups; opens; READs, ms | 28, 26; 9.5, 8.9; 4.2, 4.2 | 30, 30; 11.6, 11.6; 5.7, 5.8 |
| CPU seconds in all: the mounts' peers; the ring | 32.6, 30.0; 5.8, 5.3 | 34.6, 34.6; 7.3, 7.2 |

So the largest single difference was lookups that wait. Longer loads also overlap more often, and a request then takes 124 µs to follow the last one instead of 80. A build that logged the state of each missed name found three causes.

| Cause | Change | Missed lookups in the run, the saves' own included |
|---|---|---|
| | None | 1,897 and 1,779 |
| A repeated load found its changed files by the walk, which skips directories that are being written, and knew nothing of files that were replaced by a rename | A miss reloads the changed entries that followed it the last time, their replacements, and the ranges that were read | |
| Behind a profile even a miss brought no neighbors, so an asset that the profile lacked cost a wait for each file | The short pass over the missed directory always runs | 1,482 with both |
| The budget is full from the third second on. Each directory of a shot then cost three waits | The next two directories of a numbered series use the near reserve | 1,306 |

Those are single runs on the shared machine, where slow lookups fell from 1,862 to 1,240, against 921 at 62e90e5. The bytes fetched stayed at 513-547 MB. [Recording after the reply](fuse-round-trip.md#work-after-the-reply) shortens the other lookups.

**A wrong guess: that a pause of 250 ms could end the walk's evidence**, so that successive loads would not extend it to other shots, whose roots are 4-11 MB of a mount's waste. A reset at the first distant file came
too late, since the shot's directories had already started the walk. A reset at the first distant directory cannot tell a pause from a read that stalls in a peak. It was removed.

The rest of the waste is as spread: 3-12 MB of profiles that contain several loads, and 4-13 MB of files that were fetched whole for their tiles or taken for streams.

## A search path that was just written

A first start-up of `bench search-path` took 2.2 s against 1.3 at 62e90e5, in one run each. It waited at 612 lookups instead of 9. The benchmark's process has written the 600 directories a moment ago, so the walk took it for a writer, and them for output.

| Change | Slow lookups on one mount |
|---|---|
| None | 612 |
| After eight missed subdirectories in quick succession, the walk descends even where others write, and loads the files of small directories once the task uses such files | 254, 331 |
| No rest between those passes; not kept | 361, 345 |
| The eight must be in one version of their parent | 54, 46 |

The wrong guess was that the planner was late. The writer's own `mkdir -p` had counted as a search, so the walk had loaded the directories while they were empty, and leased those that others were filling.
