# Figures of 0.2.0 and 0.3.0

These are the measurements that the manual gave for the releases before the swarm. [Performance](../docs/performance.md) has the current ones, and does not repeat every workload below.

A list such as 200, 157, 196 gives each run, and 282/499 is p50/p99 in milliseconds. Parentheses mark a run in which the host starved the machine. The quiet machine is an idle 32-core
virtual machine, and the busy one had a load average of 30 to 400.

## Changes since 0.2.0

This section was measured before the swarm. Those below give release 0.2.0, so apply these changes to them: above all, their
figures for `tar`, `cp -a`, `git clone` and `bench unpack` predate the commit of an exclusive create at its `open`, and those for warm pinned mounts, in T3 too, the check of permissions after a second.

| On the quiet machine, 16 peers and 4 mounts; three alternating runs | Since 0.3.0 | 0.2.0 |
|---|---|---|
| `tar x` of Go's `net` source tree, s | 4.2, 4.9, 4.9 | 2.4, 2.0, 1.8 |
| `cp -a` of that tree, s | 4.4, 5.0, 4.9 | 2.3, 1.9, 1.8 |
| 5,000 reads of a small file through a symlink, by a shell, s | 1.9, 2.0, 1.6 | 1.2, 0.8, 1.0 |
| 50,000 lines appended by a shell, s | 1.9, 2.2, 2.1 | 2.2, 2.0, 1.8 |
| 200 SQLite commits, s | 7.9, 8.5, 7.1 | 8.6, 7.5, 6.8 |
| 200 `flock` commands, s | 1.3, 1.5, 1.3 | 1.4, 1.2, 1.3 |
| 300 saves of one file, s | 1.0, 1.2, 1.2 | 1.2, 1.0, 1.0 |
| A first `pumalo import` of 512 MiB, s | 1.1, 1.2, 1.0 | 1.6, 0.8, 1.0 |
| A repeated one, which compares content, s | 0.78, 0.74, 0.76 | 0.02, 0.02, 0.02 |
| `bench shot-load --rate 10 --duration 12s --large-shot-files 0` | 361/612, 301/433, 245/384 | 263/681, 220/372, 237/386 |
| Its repeated loads of a pinned mount | 39/233, 34/105, 35/183 | 9/15, 10/16, 11/16 |
| Its saves | 12/56, 10/30, 9/34 | 11/34, 10/43, 10/37 |

Each `close` of a read-only descriptor sends a request, which is the likely cause of the slower loads. A pinned mount checks a file's present permissions again after a second.
A descriptor that got `O_APPEND` from `fcntl` commits each append before a local reader gets it.

On 1,000 peers and 8 mounts that had been up for a minute, one run of 0.3.0 on the quiet machine had no failed load or save and no wrong answer. Loads took 211/1034, the median save 17 ms, and the cluster 23 GB of disk.

    pumalo cluster up --dir DIR --peers 1000 --mounts 8
    pumalo bench shot-load --mounts DIR/mnt/peer1,... --rate 10 --save-rate 60 --duration 300s --publish-interval 10s

## Targets

The peer system is MooseFS 3.0.117, the fastest of three others that gave no wrong answer. The FUSE limit
(`pumalo bench fuse-limit`) is an in-memory server with Pumalo's kernel cache settings.

| | Measure | Target | Result | |
|---|---|---|---|---|
| T1 | [Shot load](#shot-load-on-separate-machines) p99 on separate machines | 1/3 of 0.1.0's | 0.75-0.84 of it, and about 1/30 of the peer's | Missed |
| T2 | Shot loads/s at equal p99 | 5x the peer | 7.1x, 8.4x (5.0x), for warm loads | Met |
| T3 | Warm load; pinned load | 1.3x the FUSE limit; 2x ext4 | 2.7-4.2x; 1.2-1.6x | Missed; met |
| T4 | 2 GB cold read; write | 80% of the FUSE limit, and ahead of every peer; 2x MooseFS with sync | 82%, 83%, 73%, and ahead; 1.5-1.9x | Met in two runs of three; missed |
| T5 | 500 readers of one new shot | Busiest peer 3x the mean; p99 2x one reader's | With 128 readers: 2.2-2.5x; 1.6-2.5x | Met; missed in two runs of three |
| T6 | Shot load p99 during a fault | 2x, and no failed load | At most 1.16x on separate machines. With a paused [lease holder](#read-leases), 1.4-3.3x on the busy machine | Met |
| T7 | Ring commits/s for 10 minutes, p99 under 50 ms | 30,000 required; 150,000 | 149,963 at p99 24 ms without witnesses. With them, for 15 s: p99 155, 28 and 31 ms | Met, in one run; missed in one of three |
| T8 | Linearizable reads/s | 1 million, and 10x etcd | 1.37-1.38 million, 39x or more | Met, with 16 clients |
| T9 | Write pause, leader killed; cut off | Half of etcd's; no longer | 1/26 or less; 0.72 | Met |
| T10 | [Untar, `cp -a` and 4 KB creates](#saves) on separate machines; `chmod`, rename and unlink | 2/3 of the peer's time; 3 round trips | 0.75, 0.62 and 0.50; 4.1-5.5 | Met but for untar; missed |
| T11 | Frames into one directory, p99; 500 writers there | Half of the peer's; 10,000/s | 0.70-0.83 on one machine and 1/3 on 16; 2,400-3,200/s with 0.1.0 | Missed on one machine; missed |
| T12 | Peak on separate machines; rate of each at 64 against 16 | 30,000 saves/s with 2 GB/s; 80% | 48,500-60,800 with 2.4 GB/s; 71% | Met on 64; missed |
| T13 | 1,000 peers on one machine | Ready in 2 minutes; idle at 60 MiB and 0.5%; 4 hops | 16-18 s; 51 MiB and 0.42% at p99; 4 | Met |
| T14 | Churn at 100% an hour | Three copies in 2 minutes; 1.5x the lost bytes | 76 s; 1.22x, at 250% an hour | Met |
| T15 | 20 million files | Calls within 1.5x; member under 8 GiB; restart in 60 s | `stat` 5.7x, open 3.6x, save 1.2x; 4 GiB; 36 s | Missed for `stat` and open |
| T16 | Memory for a 2 GB file | 512 MiB above the cache | At most 788 MiB in all, with a 768 MiB cache | Met |
| T17 | Cold shot load through `pumalo run`, on separate machines | p99 1/6 of 0.1.0's cold load; median 120 ms | 1/1.7 to 1/2.7; 155-184 ms | Missed |
| T18 | [Sparse texture reads](#sparse-texture-reads) | 1.5x the bytes; p99 half of the peer's on one machine | 1.3-1.45x; 1.4-2.3x the peer's | Met; missed |

## Shot load on separate machines

32 [four-core machines](#separate-machines), in three alternating runs of 154 loads. MooseFS syncs. A cold load is the first of a shot on its machine.

    pumalo bench shot-load --shots 8 --large-shot-files 0 --rate 3 --save-rate 20 --duration 20s --publish-interval 7s \
        --max-file-size 32MiB [--tasks]

| | Ordinary mount | `pumalo run`, with the process's start | 0.1.0 | MooseFS, one run |
|---|---|---|---|---|
| All loads | 282/562, 251/625, 264/595 | 289/645, 292/526, 282/562 | 347/745, 357/743, 357/753 | 8136/18762 |
| Cold | 277/562, 231/651, 266/814 | 184/449, 159/334, 155/282 | 391/745, 466/743, 415/749 | 7758/18969 |
| Just published | 297/593, 266/468, 266/453 | 358/450, 354/517, 324/484 | 328/1010, 332/891, 341/785 | 8388/18762 |
| Warm | 115/227, 115/178, 124/228 | 72/98, 69/165, 74/171 | 204/223, 180/391, 167/292 | 6512/8136 |
| The next frame; local ext4 takes 25-26 | | 53/86, 55/85, 61/132 | | |
| Pinned mount, first load | 279/499, 270/466, 263/477 | | 291/669, 281/580, 290/593 | |

MooseFS ran on other machines of the same type. Through `pumalo run`, the cold row omits each shot's first load anywhere, which took 384-437 ms.

| All loads, with `--rate 6 --duration 10s --publish-interval 5s` | Pumalo | 0.1.0 | MooseFS, one run |
|---|---|---|---|
| `--vary-tasks` | 673/1104, 626/1200, 670/1232 | 717/1636, 720/1088, 688/1208 | 8174/12246, at `--rate 3` |
| A wrong profile: other files under the same paths | 407/1027, 336/663, 387/740 | | |
| Those files under new paths | 288/632, 327/622, 337/1007 | | |
| 28 readers, while four more peers scan the shots | 447/912, 427/1020, 492/853 | | |
| Those four are paused for 2 s in turn | 404/1004, 434/1053, 383/735 | | |
| Those four are killed in turn | 454/926, 402/822, 384/989 | | |
| Instead one shot of 20,000 files on 16 threads, cold and warm, in one run | 10.5 s and 3.6 s | | 63 s and 79 s |

The four peers held blocks and profiles, and passed blocks on to the readers. No load failed.

With a [load profile](../docs/architecture.md#load-profiles), a cold load waits
20-40 ms for the network. Most of the rest is 2,400 FUSE requests, and the p99 is the machine whose host wakes a core most slowly. The
first readers of a new shot have no profile. The [journal](load-profiles.md) has the timeline and the roofline.

A backlog of archiving or fragment repair slows loads. These are means of eight interleaved runs with `--rate 10 --duration 12s
--publish-interval 5s`, whose p99s vary by 12%. The default rate, 6.25 MiB/s from each peer, lies between the last two and was not measured.

| Each peer sends | Nothing | 3.1 MiB/s | 12.5 MiB/s |
|---|---|---|---|
| All loads | 226/596 | 232/600 | 251/673 |
| `pumalo bench saves --threads 2048`, per second | 13,000, 14,500 | 12,500, 13,300 | 13,100, 11,500 |

## Shot load on one machine

A load resolves and reads about 300 files, each after a `stat` and three failed lookups, while saves and publishes go on.
Quiet machine, 64 peers and 8 mounts. A run has about 150 loads, so its p99 is close to its slowest load.

    pumalo cluster up --dir DIR --peers 64 --mounts 8
    pumalo bench shot-load --mounts DIR/mnt/peer1,... --rate 10 --duration 12s --large-shot-files 0

| | Pumalo, four runs | 0.1.0, four runs | MooseFS | FUSE limit |
|---|---|---|---|---|
| All loads | 239/408, 242/400, 240/408, 240/393 | 255/416, 196/292, 179/317, 203/313 | 859/1052, 875/1162, 836/1092 | 56/161, 79/175, 72/148 |
| Cold | 228/412, 233/414, 227/428, 234/397 | 276/559, 186/292, 159/274, 190/317 | 861/1054, 875/1162, 863/1092 | 52/113, 64/139, 58/133 |
| Warm | 173/323, 183/343, 170/365, 178/330 | 193/306, 158/275, 137/269, 155/274 | 722/930, 759/1013, 703/959 | 42/110, 60/141, 55/133 |
| Just published | 302/382, 300/378, 297/393, 292/375 | 289/362, 251/297, 232/295, 247/313 | 930/1050, 945/1175, 897/1095 | 120/166, 128/176, 121/147 |
| Pinned, first load | 196/276, 182/293, 174/255, 193/273 | 190/277, 143/184, 138/180, 140/184 | | |
| Pinned, warm | 9/21, 8/14, 10/16, 9/12 | 8/12, 8/11, 8/13, 8/11 | | ext4: 7/10, 9/12, 8/13 |
| A save | 9/29, 9/34, 9/33, 9/29 | 11/31, 9/24, 8/47, 8/29 | 7/18, 7/17, 7/17 | |
| A publish through the mount | 286/527, 278/557, 294/538, 272/541 | 408/1226, 378/639, 339/606, 382/644 | 226/608, 246/615, 233/576 | |

The first two columns alternated; the others are from another quiet machine. With all nodes on one machine, loads are a fifth slower than in 0.1.0,
mostly because load profiles hide no round trip there.
The comparisons in the next table, and the results of T2, T3 and T6, were measured with 0.1.0.

MooseFS acknowledges a write before it is synced.

| The same command | All loads | Wrong answers |
|---|---|---|
| Pumalo at the tag `baseline` | 1692/2186, 2436/3352, 1990/2636 | 0 |
| MooseFS with sync | 4621/5916, 3302/4453, 2241/2988 | 0 |
| SeaweedFS | 3039/3917, 2675/3278, 2970/3692 | 0, 0, 1 |
| JuiceFS 1.4.1, one copy | 899/1456, 829/1307, 955/1456 | 31, 32, 33 |
| JuiceFS without metadata caches | Every load timed out | 0 |

SeaweedFS and JuiceFS ran on another quiet machine, where Pumalo took 198/323, 182/330 and 181/316. On a third, Pumalo took
209/335, 183/344 and 200/302; MooseFS 745/999, 844/1145 and 759/1033; and `baseline` 1754/2202, 1988/2485 and 1764/2338.

### Roofline

The kernel cannot hold a lease, so each file costs six FUSE round trips in sequence: 1,800 for a warm load, which takes 10 ms
without them. A round trip costs least when no core has to wake, so the peer answers a lone caller on that caller's core.

These figures are from [separate machines](#separate-machines) with four cores. A C program makes the calls of a warm load, or
`stat` calls on one path, and each figure is the median over seven machines.

| | Pumalo | 0.1.0 | A server in C, without handlers |
|---|---|---|---|
| Warm load, idle cores, ms | 70, 65, 68 | 101, 92, 85 | |
| Warm load, a busy loop on every core, ms | 125, 123, 126 | 200, 185, 208 | |
| CPU at 1,000 `stat` calls a second, % of a core | 12, 13 | 98 | 4.4 |

In a model with 13 us of work, a round trip there takes 28 us on one core, 53 us if one core must wake, and over 90 us if two must.
The roofline of a warm load is therefore 50 ms. Concurrent callers, and those of a peer without `CAP_SYS_NICE`, pay for at least
one wake-up. **A render job avoids the round trips with [`pumalo run`](../docs/history.md#tasks).** The
[journal](fuse-round-trip.md) has what was tried.

### Other loads

| Shot load | Pumalo | MooseFS |
|---|---|---|
| Highest loads/s: `--target-p99 1500ms --shots 4 --duration 4s` | 218, 218, (100) | 31, 26, (20) |
| `--duration 6s --shots 4`, beside a busy loop on every core | 296/553, 287/973, (422/929) | |
| The shot of 20,000 files on 16 threads, cold and warm, s | 2.3 and 1.7, 2.4 and 1.8, 2.4 and 1.9 | |
| `--duration 8s --shots 8` | 210/306, 180/274, 207/318 | |
| The same with a holder paused | 200/295, 179/269, 245/350 | |
| A holder stopped 90% of the time | 198/287, 183/284, 240/323 | |
| A holder killed | 192/293, 193/312, 195/325 | |
| The leader killed | 173/277, 197/310, 193/279 | |

Applications, with `tools/time-applications WRITER_MOUNT READER_MOUNT` on the quiet machine, beside 16 peers. Two alternating runs, and three of Blender.

| On a mount's first use, and again, ms | Pumalo | MooseFS |
|---|---|---|
| Python, 200 imports along 200 directories | 868 and 703, 1003 and 823 | 1834 and 1194, 1604 and 1047 |
| `usdcat --flatten`, 401 layers | 219 and 204, 216 and 198 | 387 and 341, 394 and 367 |
| Blender, 40 linked libraries with tiled textures | 1673 and 1420, 2473 and 1721, 1547 and 1215 | 2271 and 1573, 1546 and 1361, 1928 and 1825 |
| `ls -lR`, 1,226 entries | 240 and 191, 238 and 151 | 896 and 814, 791 and 694 |
| `find` on such a tree | 82 and 39, 84 and 45 | 164 and 167, 190 and 195 |
| `pumalo bench search-path --files 30`, 8 mounts | 918 and 170, 787 and 170 | 2039 and 1240, 1364 and 1039 |

Blender takes 1,100-1,750 ms on a local disk, so its runs do not separate the two.
On separate machines, a first `ls -lR` takes 381 ms against MooseFS's 1,699, and a first `find`
95 against 721 (one run, median of seven machines).

| `pumalo bench large-file`, 2 GiB, MB/s | Write | Cold read |
|---|---|---|
| Pumalo, 16 peers | 746, 712, 546 | 1670, 1607, 1329 |
| FUSE limit | 1060, 964, 896 | 2037, 1940, 1825 |
| MooseFS | 376, 405, 381 | 784, 802, 708 |
| MooseFS with sync | 417, 375, 365 | 777, 737, 741 |
| SeaweedFS | 635, 606, 623 | 804, 747, 865 |
| JuiceFS, one copy | 794, 772, 769 | 1304, 1211, 1203 |

The write reaches 61-74% of the FUSE limit while it syncs three copies to one disk; T4 would need about 80%. The kernel reads
ahead only 128 KiB at a time. A read that follows a write to the same open file drops that file's cached pages, which slows
databases that mix the two by a factor of 3 to 14.

### Sparse texture reads

Each mount reads distinct, unaligned tiles of 8 to 32 KiB from textures that other mounts wrote. MooseFS syncs, and the runs alternate.

    pumalo bench texture-reads --mounts ... --metrics ... [--mmap]

| | Pumalo | Bytes fetched / read | MooseFS |
|---|---|---|---|
| Quiet machine, 16 peers and 8 mounts: `pread` | 0.68/2.18, 0.73/2.52, 0.90/2.51 | 1.36 | 0.57/1.15, 0.56/1.09, 0.64/1.77 |
| `mmap` | 1.30/2.93, 1.39/3.04, 1.50/4.31 | 7.0 | 0.93/2.00, 1.58/6.36, 0.96/1.90 |
| 32 [separate machines](#separate-machines), `--size 32MiB --reads 200`: `pread` | 3.8/13.1, 3.5/10.0, 3.9/11.4 | 1.32, 1.38, 1.45 | 3.2/12.1, 3.2/11.6, 3.1/10.3 |
| `mmap`, one run | 6.7/17.4 | 7.3 | 5.3/17.9 |

The kernel reads 128 KiB around each fault in a mapping. The [journal](verified-slices.md) compares these with whole blocks.

### Read leases

16 peers on 12 cores of the busy machine, three alternating runs at 10 warm loads/s. The [journal](read-leases.md) has the commands.

| | Leases (default) | `disable_read_leases` |
|---|---|---|
| Load, beside 20 saves/s | 112/155, 127/168, 116/155 | 1186/1826, 1272/1755, 1429/2120 |
| Load, beside 500 saves/s | 499/783, 584/891, 468/752 | 4839/6618, 4839/6760, 4794/6694 |
| Those saves | 20/362, 21/375, 17/239 | 33/3449, 36/3428, 35/3435 |
| Only saves, per second | 3,363, 3,164, 3,590 | 2,969, 3,281, 3,153 |
| Load, while a reader is paused four times | 138/248, 129/232, 129/515 | 1357/2425, 1457/2230, 1395/1918 |
| First save of a file whose reader was just killed, ms | 281, 280, 281 | 4.6, 14, 6.4 |

## Saves

On 16 four-core peers and five ring hosts, with a round trip of 2.3 ms and a sync of 0.9 ms. Seconds for Go's `net` source tree of
441 names; each system ran on three of the peers at once, and ext4 on one.

| | Pumalo | 0.1.0 | MooseFS with sync | ext4 |
|---|---|---|---|---|
| `tar x` | 6.7-7.1 | 15.6-19.5 | 9.1-9.5 | 0.02 |
| `cp -a` | 6.3-6.7 | 15.3-17.1 | 10.3-10.8 | 0.04 |
| `rsync -a` | 20.7-21.0 | 26.6-31.0 | 18.7-20.6 | 0.09 |
| `git clone` | 7.3-7.8 | 10.9-14.4 | 13.0-13.7 | 0.10 |
| `micromamba create`, 483 names | 7.4-7.6 | 10.6-13.5 | 9.8-10.8 | 0.21 |
| `chmod -R` | 4.6-4.7 | 4.8-5.1 | 1.0-1.2 | 0.01 |
| `rm -rf` | 4.9-5.2 | 4.6-5.1 | 1.0-1.2 | 0.01 |
| `pumalo bench create --threads 1`, per second (one run) | 64 | 31 | 32 | |
| `shared-directory --threads 16`, per second | 183, 181 | 238, 252 | | |
| `render-output --threads 16 --rate 16 --files 1000`, p50/slowest of 96 frames, ms | 128/218, 159/261 | 153/210, 161/258 | 176/694, 175/755 | |

Each acknowledged call is one transaction: 2.5 round trips and two syncs in sequence, or 7.6 ms, against a measured 9.4-12.7. A new
file takes one. `rsync` takes four, because it sets the times and mode and renames after the close. MooseFS replicates no metadata.

On the quiet machine, with 5 members and 8 mounts, measured without [receipts](../docs/architecture.md#a-save):

| `pumalo bench` | Pumalo | 0.1.0 | MooseFS with sync |
|---|---|---|---|
| `create --threads 1`, per second | 242, 289, 306 | (156), 185, 192 | 186, 223, 232 |
| `unpack --files 160`, files per second | 188, 238, 233 | (93), 109, 117 | 170, 184, 175 |
| `shared-directory --threads 8`, per second | 587, 616, 638 | (546), 726, 795 | 500, 530, 491 |
| `saves --threads 512`, per second | 12,200, 15,300, 14,300 | (10,300), 17,700, 17,600 | |
| `render-output --files 2000 --duration 6s` | 30/73, 28/70, 27/67 | (83/152), 30/49, 28/48 | 32/88, 36/96, 37/95 |
| The same with `--rename` | 54/79, 51/72, 49/78 | (139/224), 70/144, 60/141 | 36/79, 36/82, 30/74 |

`pumalo import` is far faster: 0.9-1.5 s for 15,036 files of 222 MiB, on the busy machine.

### Under checkouts and quotas

`TMPDIR=/dev/shm tools/time-with-policies PUMALO with|without 6` on one machine with 32 cores: 8 mounts, with 1,000 checkouts and 100 quotas,
of which two cover every save. Medians and ranges of four alternating runs. The stores are in memory, so that CPU cost shows.

| | Without | With |
|---|---|---|
| Saves/s | 15,390 (12,918-16,223) | 15,510 (14,840-15,899) |
| Creates/s | 8,706 (7,147-8,803) | 8,629 (8,440-8,687) |
| Shot load at 15/s, median ms | 221 (194-230) | 219 (200-227) |
| The slowest of its 84 loads, ms | 475 (327-557) | 442 (343-622) |

## The ring

Pointer commits, not complete saves. Five members, 15 idle witnesses and the load generator share the quiet machine. etcd 3.7.4 has
five members, default timeouts and no TLS, and ran on another day. Three runs, with 16 clients and 2,048 callers:

    pumalo bench ring --identities 50000 --duration 3s --failovers 5
    go run -C tools/etcdload . --etcd PATH --identities 50000 --duration 4s --failovers 3

| | Pumalo | etcd |
|---|---|---|
| Commits/s | 234,000, 247,000, 242,000 | 19,100, 17,500, 19,500 |
| Their p99, ms | 21, 19, 19 | 140, 156, 133 |
| Linearizable reads/s | 1.37, 1.37, 1.38 million | 34,500, 33,800, 34,100 |
| One caller's commit and read, ms | 1.3 and 0.2 | 1.5-1.6 and 0.8-0.9 |
| Write pause, leader killed, ms | 40, 27, 30 | 1,051, 1,423, 1,158 |
| Write pause, leader stopped, ms | 735, 743, 743 | 1,039, 1,039, 1,039 |

- The read rate depends on callers sharing requests. 600 clients with four callers each reach 41,000-89,000 reads/s: the
  leader then takes 50 us for each, of which 44% is system calls. On a noisier host, 16 clients reached 0.70-1.26 million.
- These clients hold no read leases. Holders add one round trip to a failover, or 330 ms if one is unreachable.

With 20 million identities and no witnesses, one run each. Latencies are p50/p99/maximum.

    pumalo bench ring --identities 20000000 --callers 8192 --rate 150000 --duration 10m --retention 4m --phases commits,restart
    pumalo bench ring --identities 20000000 --history 88000000 --callers 8192 --rate RATE \
        --duration DURATION --retention RETENTION --phases restart,catch-up,commits

| | 150,000/s for 10 minutes | 108 million pointers, 150,000/s | 108 million pointers, 30,000/s |
|---|---|---|---|
| Machine | Quiet | Quiet | 12 cores of the busy one |
| Duration, retention | 10m, 4m | 170s, 270s | 200s, 6m |
| Commits, through pruning | 5.9/24/625 | 6.3/24/72 | 3.2/16/77 |
| Restart of a member | 7.5 s | 26 s | 21 s |
| Commits meanwhile | 7.3/25/41 | 7.8/828/1171 | 11/45/102 |
| Catch-up of an emptied member | | 43 s | 64 s |
| Commits meanwhile | | 6.7/514/1146 | 6.1/32/85 |
| A member's peak memory; disk | 3.5 GiB; 5.2 GiB | 4.4 GiB; 11.3 GiB | 3.6 GiB; 8.2 GiB |

- A member writes 377 bytes for each commit, against a roofline of 346.
- Four runs of 200 s at 150,000/s, on 12 cores of the busy machine, had a p99 of 66, 41, 45 and 1,845 ms. In the last, the
  disk hardly answered for three seconds.
- The delay while a member returns at 150,000/s is not isolated. That member shares the others' cores and disk.
- At that rate the log covers about 20 s of a member's absence, after which the member downloads the state. That must end within
  about two minutes, or it starts again.

### Without a majority

32 four-core peers and five two-core members on separate virtual machines, with a round trip of 2 ms. Three members fail a few
seconds into each run, for 20 s. A run has 168 loads, of which none failed or was stale; the saves of those 20 s were refused.

    pumalo bench shot-load --shots 8 --large-shot-files 0 --rate 6 --save-rate 20 --duration 30s --publish-interval 0 --max-file-size 32MiB

| Load time, ms | Median | p99 | Slowest |
|---|---|---|---|
| No failure | 192 | 553 | 570 |
| The leader and two followers killed | 142, 160 | 678, 631 | 4,305, 641 |
| Three followers killed | 161, 169 | 628, 735 | 683, 776 |
| The leader and two followers stopped | 193 | 16,722 | 18,619 |

Every load over 1.3 s ran on the mount that was saving that shot. A save waits for 4 s before it is refused, or until `timeout` if
its commit was in flight, and holds its file or directory on that mount meanwhile.

| A follower is | Slowest `chmod` of a loop, three failures, ms |
|---|---|
| Killed | At most 33; the median call takes 13 |
| Stopped | 141, 166, 153 |
| Cut off | 164, 165, 156 |

## Separate machines

Virtual machines on a tunneled network, with five more for the ring. Their own limits: a round trip of 2.2 ms (1.3-5.1),
24-233 MB/s for one stream, and 0.4 ms for a sync. Processors differ by up to 2x.

    pumalo bench peak --mounts /studio --keep --run-name NAME --machine-count N --machine-index I \
        --metrics 127.0.0.1:7411 --threads 4096 --read-rate 2400MiB

| Peers, 8 cores each | Runs | Saves/s | Save p99, ms | Served by other peers |
|---|---|---|---|---|
| 16 | 3 | 29,800, 25,500, 25,100 | 407-471 | 2.1 GB/s |
| 64 | 3 | 48,500, 60,800, 60,400 | 122-155 | 2.4 GB/s |
| 64, four times the load | 1 | 72,900 | 574 | 8.7 GB/s |
| 16, leader and a holder killed, 960 threads and 1 GiB/s | 1 | 19,700 | 127 (slowest 308) | 0.9 GB/s |
| 64, leader and a holder killed | 1 | 58,500 | 126 (slowest 502) | 2.5 GB/s |

The peers' processors were the limit: Pumalo used three cores of each, and the tunnel and load generator three more. The
leader used at most 2.3.

### A crowd of readers

128 four-core machines with one peer each load one just-published shot at once. Three runs:

    pumalo bench hot-shot --rounds 1 --readers 128 --max-file-size 32MiB --metrics ...

| All readers | One reader (median of five), ms | Bytes sent: busiest peer / mean |
|---|---|---|
| 532/857, 725/1115, 698/1256 | 530, 449, 519 | 2.5, 2.4, 2.2 |

### 500 peers

250 three-core machines with two peers each, before slices and load profiles. The hosts were slower during the third runs.

    pumalo bench hot-shot --rounds 1 --metrics ... [--content directory --files-per-shot 200 | --content texture --max-file-size 32MiB]

| 500 readers of | Busiest peer / mean | p99, ms | One reader (median of five), ms |
|---|---|---|---|
| A shot | 2.97, 2.6, 2.5 | 2997, 3357, 3496 | 1123, 805, 761 |
| 200 files of 8 KiB | 2.7, 2.8, 2.9 | 887, 967, 930 | 419, 249, 199 |
| A 32 MiB texture | 2.3, 2.4, 2.3 | 1324, 1499, 1266 | 352, 317, 236 |

In the crowd, a machine moves four times the bytes of the single reader.

    pumalo bench shot-load --shots 4 --large-shot-files 0 --rate 100 --save-rate 100 --duration 10s --publish-interval 0

| | Loads | Saves | Saves, without the wait for earlier saves of the file |
|---|---|---|---|
| Connections open | 844/1912, 874/1921, 930/3041 | 48/259, 58/568, 61/437 | 45/135, 51/174, 53/191 |
| 10 s after a restart of every peer | 1131/2573, 1110/2515, 1579/5378 | 62/587, 56/582, 90/1871 | 50/201, 49/202, 72/304 |

Pinned loads had a p99 of 16-47 ms. Only the third runs limited what a reader passes on. Two runs reported seven
stale answers. The five that were printed came from machines whose clocks were 55-69 ms ahead, where the check allows 50 ms. With
the clocks set, eight runs had none.

One run with 600 peers on two-core machines, of which 598 had working links, had loads of 1030/2970 and saves of 115/6500. It ran
without readers that pass blocks on, just after a restart, when new connections are the limit.

| 500 writers | Creates/s | Limit |
|---|---|---|
| `shared-directory --duration 5s` | 2,725, 3,176, 2,424 (p99 506-669 ms) | With 0.1.0, whose batches run one at a time. Each waits for the slowest of hundreds of holders |
| `create --threads 500 --duration 8s` | 8,441, 8,060, 6,711 | One create in flight for each writer |

## Many peers and files on one machine

These ran on the busy machine, so compare their latencies only with each other.

| 1,000 peer processes | Result | Method |
|---|---|---|
| Ready | 20 s | `pumalo cluster up --peers 1000`, one run |
| Idle peer | 43 MiB and 0.19% of a core on average; p99 51 MiB and 0.42%. A peer whose mount was used keeps its caches | `/proc`, two to four minutes after 256 MiB were written |
| Overlay hops | Mean 2.4, at most 4 | Metrics of 330,000 routes |
| Shot load and saves while 23 peers are replaced | No wrong answer or error in three runs | `go test ./test/churn -run ShotLoad -peers 1000 -failure-interval 3.6s -load-duration 75s` |

Replacing all of 80 peers at 250% an hour, under a light load, failed no call. Three copies were back within 76 s, and
repair copied 1.22 times the lost bytes (`go test ./test/churn -timeout 2h -run EveryPeer -peers 80`, one run).

`pumalo bench metadata --files 20000000 --size 16 --keep` built its tree on 8 peers in 641 s. Medians of three alternating
runs, in ms:

| Files used | Files in the cluster | `stat` | Open and read | Save |
|---|---|---|---|---|
| 200,000 | 400,000 | 1.09, 0.79, 0.68 | 1.38, 1.40, 1.20 | 11.7, 13.6, 16.0 |
| 200,000 | 20 million | 0.81, 0.93, 0.51 | 1.01, 1.57, 0.87 | 11.3, 15.8, 16.1 |
| 20 million | 20 million | 6.04, 4.24, 4.54 | 5.68, 5.01, 4.43 | 15.6, 17.3, 16.2 |

The size of the tree costs nothing, but a working set beyond the caches does: the directory and the file then take four
round trips. On that tree a ring member used 2.6-4.0 GiB, and restarting every node took 26-36 s. Garbage collection took
39-69 s, repair of a peer 186 s, a past-time read 17-85 ms, and `log` 0.15 s, or 0.8 s with 10,507 versions.

## Capacity model

The last two columns are calculated from the measured one, and were not run. They assume 256 KiB blocks, three copies,
and one peak hour of commits each day (108 million in the studio). History grows in proportion to that number.

| Resource | Measured | Studio: 600 peers, 40 TB, 20 million files | Ten times each |
|---|---|---|---|
| Leader: reads | 41,000-89,000/s from 600 clients, which share few requests | 6,000 lease renewals/s, and up to 30,000 unleased reads/s | **60,000 renewals/s alone, and 300,000 reads/s** |
| Leader: commits | 129,000/s from 600 clients (one 4 s run); 72,900 saves/s from 64 machines took 2.3 cores at most | 30,000/s | **300,000/s** |
| Leader: connections | 1,000 idle ones: 72 MiB, 3% of a core | 600 | 6,000: under 0.5 GiB |
| Peer connections | Two for each peer in use; 4,096 are kept | 1,200 | 12,000: a peer that uses all others redials constantly |
| Ring memory | 3.2-4.4 GiB with 20 million files, and up to 5.6 GiB while a slow member catches up; 75-150 bytes for each | 4 GiB | 16-30 GiB |
| Ring restart | 21-26 s under load, with 20 million files and 108 million pointers | About 1 minute | 10 minutes |
| Ring history | 76 bytes for each version, kept up to 64 hours | 25 GB on each member | 250 GB |
| Lease table | Fixed: 2.1 million identities, 131,072 for one peer | 3,500 unshared files for each peer | **350 for each peer**; the rest are leader reads |
| Block index | 64 bytes of heap, about 110 resident, for each copy | 0.9 million copies on a peer, and 1.6 million of history: 260 MiB | The same |
| Peer disk | The fullest peer has 1.3 times the mean | 200 GB of copies and 130 GB of fragments, and 14 GB of history if all saves are 4 KiB | The same |
| Buckets | 106 location pointers on a peer, whatever the data size | 20 on a peer, 10 GB each | 2 on a peer, too few to balance; `bucket_bits = 16` gives 33 |
| Repair of one peer | 6.2 million tiny blocks in 186 s. A recipient copies 50 MiB/s | 15 minutes with 4 recipients, 64 with one. At 5% churn an hour: 2.8 MB/s for each peer | The same |
| Garbage collection | 20 million versions in 39-69 s on 8 peers | 236 million versions, 1.2 TB of roots on 64 peers: 3 minutes at 1 Gbit/s | 30 minutes in each 12 hours |

**The first limit is the ring leader's request rate.** If every metadata operation were a read without a lease, it
would be reached at 1.1 to 2.5 times the studio; commits reach it at 4 times. The measurements shared one 32-core machine
among five members and the clients, so they are lower bounds. At ten times, the full lease table adds to the reads. Such
a site needs several clusters, for example one for each production.

## When peers leave

### Many at once

Each trial has 100 new peers with empty caches and 2,000 files of up to 48 MiB, and checks every byte. On one machine it runs as
`go test ./test/churn -v -timeout 2h -peers 100 -trials 10 -run NAME`; that machine was overloaded. The separate machines had one
core each and a ring of one member, and ran each trial once.

| Failure | `NAME` | One machine | 100 machines |
|---|---|---|---|
| 30% killed | `ThirtyPercent` | Everything is readable and saves succeed, in 10 of 10 trials | The same |
| 50% killed | `HalfOf` | Every directory and file of up to 16 KiB is readable, in 10 of 10. 70-142 larger files are not, and fail within 9.4 s in nine trials, and 12.2 s in one that shared its cores with a second cluster | The same with 88 files. The slowest read took 17 s before reads shared their timeout, and was not measured since |
| All but the 40 always-on peers | `AlwaysOn` | Everything is readable, the newest saves included, and saves succeed. Nothing was copied in an hour (one trial) | The same after a partition; nothing was copied in 100 s |
| All three holders of a bucket wiped | `Wiped` | Every version is readable by its ID without a ring majority. Three copies are back in 78 s (one trial) | Not run |

When 60 of 100 peers leave one by one over 90 minutes, 3-5% of their bytes are copied, and 5-8% when they return in the same way
(`go test ./internal/archive -v -run Gradual -evening-peers 100`, on a simulated network, three runs).

### One by one

`go test ./test/durability -v -run Studio` models the studio with default settings: 600 peers, 40 TB,
1 Gbit/s, 108 million commits a day, and 5% of the peers leaving each hour, for good and without notice.

| Event | Mean time between two |
|---|---|
| A bucket has no whole copy, and is restored from the archive | 40 hours |
| The three holders of a new block leave before they have archived it | 2,000 years |
| The same, where one of them is a substitute | 6,800 years |
| Archived data is lost | 300,000 years |
| **Any loss** | **1,500 years** |

Repair takes 4.6% of each link. The 40 TB and the history of the capacity model take 4.97 times their size, with every header; that is
calculated. The trials' smaller files take 5.1 times, because the fragments of each block have 6.7 KB of headers.

The model assumes that peers leave independently, that each is replaced, and that the disks have space. The risk grows with the cube
of the departure rate, and with the square of the time from a holder's departure until the others have archived its new blocks.
That time is about 1 s on small buckets, and the model adds an estimated 0.5 s for the studio's. A drained peer adds no risk.

| The model against real peers | Observed | Predicted |
|---|---|---|
| Departures, of 240, that left a bucket one copy; none | 65; 0 | 58; 0.2 |
| Share of the fragments that is missing | 20% | 21% |
| Bytes of repaired fragments; of copies | 2.2 GB; 6.8 GB | 2.5 GB; 5.1 GB, and up to half more for rebalancing |
| Mean square of a new block's exposure | 1.0 s² and 1.1 s², of 40 blocks each | 1.04 s² |

The commands are in [testing](../docs/testing.md#peers-that-leave), and the [journal](durability.md) has the other runs.
