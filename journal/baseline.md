# The baseline

Tag `baseline`, commit 7491a6e, is the first commit on which `pumalo bench shot-load` finished with no wrong answer and no error on 5 ring
members, 64 peers and 8 mounts. It has no read leases and no prefetching, and uses go-fuse's own server. Later work is measured against it.

## The first runs

One run each, with the full data set of 25,700 files and 20 saves/s, on a 32-core virtual machine that other work kept busy. They are not
comparable with each other. p50/p99 in ms.

| | Loads/s | Load average | All | Cold | Warm | Just published | 20,000 files, cold and warm | Wrong answers |
|---|---|---|---|---|---|---|---|---|
| Baseline | 5 | 70-77 | 3711/5098 | 4013/5175 | 3139/3471 | 3880/5057 | 14,604 and 7,252 | 0 |
| MooseFS | 10 | 14-33 | 865/1293 | 890/1310 | 702/1224 | 987/1249 | 14,103 and 10,083 | 0 |
| SeaweedFS | 10 | about 30 | 8245/10294 | 8245/10294 | 8542/10124 | 7938/10239 | 9,228 and 8,318 | 0 |

## On an idle machine

`pumalo bench shot-load --rate 10 --duration 12s --large-shot-files 0`, 8 mounts, 32-core AMD EPYC virtual machine, three runs in turn.
The MooseFS row is from another machine of that type. MooseFS and SeaweedFS keep three copies, and JuiceFS one.

| | All | Cold | Warm | Just published | Save | Wrong answers |
|---|---|---|---|---|---|---|
| Baseline | 2171/3044, 2040/2564, 1865/2358 | 2474/3044, 2178/2600, 2053/2380 | 1912/2349, 1813/2225, 1683/2001 | 2271/3082, 2159/2559, 1972/2252 | 16/40, 13/64, 12/41 | 0 |
| MooseFS | 871/1441, 840/1155, 795/1013 | 890/1462, 843/1155, 812/1008 | 752/1264, 713/1000, 674/901 | 939/1441, 884/1155, 848/1028 | 7/26, 7/18, 7/16 | 0 |
| MooseFS with fsync | 3042/3970, 3096/4279, 3239/4409 | 3242/3970, 3327/4284, 3409/4533 | 2606/3685, 2394/3926, 3082/4147 | 3042/4068, 2967/4071, 3291/4084 | 18/135, 19/217, 20/155 | 0 |
| SeaweedFS | 4982/6306, 2995/3805, 2858/3418 | 4645/6477, 2889/3880, 2831/3462 | 5579/6265, 3106/3805, 2958/3418 | 4629/6262, 2866/3529, 2842/3289 | 21/303, 14/100, 14/103 | 0, 0, 1 mixed |
| JuiceFS | 1162/1700, 950/1515, 897/1483 | 1162/1517, 932/1300, 888/1288 | 879/1464, 731/1266, 668/1270 | 1224/1732, 1096/1530, 955/1500 | 9/30, 7/16, 7/31 | 36, 32, 31 stale |

MooseFS is the fastest with no wrong answer, so the targets refer to it. All three others also showed half-written files on a second mount
during saves in place, which is not counted against them. The baseline's p99 is twice MooseFS's, because each of a load's 1,500 lookups
waits 0.6 to 1 ms for a majority of the ring.
