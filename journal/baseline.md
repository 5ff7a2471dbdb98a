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
