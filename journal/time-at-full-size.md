# Where the time goes at full size

## 62e90e5 on 495 machines

This is an independent measurement of 62e90e5, by a tester (a model) who did not write it, with a load generator of its own. We have not repeated it.
Every figure is a single run. A list of four is median/p90/p99/slowest, so the long tail lies between its second and its last number.
The loads compared every byte and found none wrong. Nothing changed the shots, and nobody read saves or frames back, so staleness was not tested.

### Set-up

| | |
|---|---|
| Machines | 495 peers with two cores, and five ring members with eight. The studio has 600, but 500 were the most on offer |
| Network | A peer sends at most 500 Mbit/s, or 59.6 MiB/s. A round trip takes 3 ms or more. The tunnel between the machines runs on their own cores, and above 256 machines it delays the first packet to a new address |
| Noise | The hosts steal CPU time, from a few machines as much as half |
| Shot | 1 GiB in about 100 directories: 1,000 layers of 4-32 KiB, textures for half of the bytes, and caches. Four threads read them in that order |
| Crowd | All machines read one new shot whole, starting together. A tenth of them also save twice a second |
| Farm | Every 15 s each machine starts a task on one of eight shots. It reads the layers, each texture's header and eight tiles, and a quarter of the caches. Then it saves a frame of 2 MiB |
| Peak | The farm, and 30,000 saves of 4 KiB a second |

### Time and limit

A load's limit is its bytes divided by the link's rate. For a sparse task it adds 2,400 dependent tile reads, at 3 ms each on four threads. A save's limit is two round trips and two syncs.

| Seconds | Limit | First crowd | Second crowd | Farm | Peak |
|---|---|---|---|---|---|
| Until the layers are read | 0.2 | 6.8/7.6/14.5/20.8 | 3.5/4.0/5.0/9.0 | 1.0/2.2/5.4/11.5 | 1.5/2.8/6.7/12.5 |
| Until the textures are read | 8.6; sparse 2.0 | 25.3/25.5/40.9/51.0 | 22.6/22.8/23.3/30.0 | 4.9/7.7/13.3/29.7 | 7.2/10.6/21.1/42.1 |
| **The whole load** | **17.2; sparse 4.1** | **47.0/47.8/60.8/66.7** | **43.6/44.5/47.8/54.2** | **7.1/10.2/17.7/33.0** | **9.5/14.1/26.8/51.4** |
| The frame afterwards | 0.1 | | | 4.3/19.6/30.6/37.9 | 28.9/40.9/53.1/57.9 |
| One save meanwhile | 0.01 | 0.33/1.1/2.3/4.5 | 0.16/0.92/2.4/6.8 | | 19.7/24.4/31.0/52.9 |
| Tasks | | 494 | 494 | 1,485 | 990 |

- The peak's figures are lower bounds. They leave out 241 tasks that had not ended after 70 s, and the 30% of the saves that were still due. **74 tasks got `EIO`** at their frame, although no machine had failed.
- The farm's limit is that of a task with cold caches. Its three rounds had medians of 9.0, 6.5 and 5.9 s.
- The same machines moved the crowd's bytes over plain TCP in 18.0/18.6/21.5/22.1 s. libtorrent 2.0 took 29.5/29.8/32.9/37.1 s, for one unencrypted file from three seeds.

### What the first 90% of the machines did

| Percent | First crowd | Second crowd | Farm | Peak |
|---|---|---|---|---|
| Of the cores: the peer | 28 | 24 | 14 | 22 |
| The task | 6 | 3 | 4 | 4 |
| The tunnel and the kernel | 32 | 32 | 17 | 25 |
| Stolen by the host | 9 | 9 | 6 | 6 |
| Idle while a read waits | 20 | 27 | 13 | 7 |
| Otherwise idle | 4 | 4 | 47 | 36 |
| Of the link: receiving; sending | 43; 47 | 47; 52 | 23; 23 | 14; 14 |
| Of the disk | 1 | 1 | 1 | 6 |
| Of the task's threads: in `read`; in path calls | 85; 8 | 89; 5 | 75; 14 | 76; 17 |

**They waited for each other, so the coordination has to change.** The crowd's median peer sent 1.3 GiB. Its busiest sent 2.3-2.5 GiB, which is 39-43 s of that link, and the readers
advance in lockstep behind it. The median reader received 1.17 times the shot. With plain TCP these ratios are 1.21 and 1.03. In the farm the caches arrive at the link's rate,
but 40 MiB of tiles take 3.9 s.

**The last 1% were slower machines.** They had about the same work, and lost 40-50% of their CPU time to their hosts, where the first 90% lost 5-9%. Only less CPU time for each byte and message helps them.

### Other loads

| Load on 495 peers | Result | Limit |
|---|---|---|
| 30,000 saves a second, alone | 29,000 a second, in at least 1.2/2.5/3.4/9.9 s. Beside the farm, 20,900. The leader used 1.7 of its eight cores | 0.01 s |
| Every peer saves frames into one directory | 42 a second, in 11.7/13.6/16.5/18.2 s. 32 peers reach 69, and 245 reach 120 | 12,000 a second, if a frame is four changes of 10 ms |
| One peer writes a shot | It sends 3.0 GiB. On 245 machines with limited links and other traffic, 5.6-6.2 GiB | 1 GiB |
| All peers are killed and restarted within 70 s | Each is ready after 5-8 s | |

The peers logged thousands of files as not saved, though no call had failed for them. The generator exited in the middle of saves, which is the likely cause, but the logs' reasons were not kept.

### Suspects

A temporary build could switch four mechanisms off. It ran on 245 machines of the same kind, with half the saves, one run after another on one cluster. Small differences therefore mean nothing.

| Suspect | On 495 machines, for each peer | Without it, on 245 | Conclusion |
|---|---|---|---|
| Uneven senders | Above | With the swarm of 26137bb the crowd fell from 42.1 s to 26.9 and 24.3, and its p99 from 44.7 to 30.4 and 27.4 | Probably most of the crowd's loss, though that build differs in other ways. Its farm took 7.7/12.6/26.6/39.1 s, and 24 of 723 tasks got `EIO` |
| After 1 s a read searches the cluster and the archive | For 10,000 fetches: 4,000 calls of `archive.Fetch`, 5,500-7,000 of `overlay.Multicast` and 3,000-3,500 of `overlay.Probe`, on up to 1,950 connections | With 6 s instead: crowd 38.3 and 40.8 s; the peer's CPU time from 20.6 s to 14.5 and 18.2; a save's p99 from 2.3 s to 0.6 and 0.8 | 3-9% of the time, and 12-30% of the CPU time |
| The prefetch of subtrees leases other writers' files | 2,600 fetches for 915 saves; in all, 90,000 revocations a second of files that nobody read | With all four off, a save's median/p99 fell from 138/1,797 and 185/2,712 ms to 82/438. In the peak, saves fell from 2.9/23 s to 0.13/11, and loads from 13.0/38.7 to 12.1/37.3 | Probably most of a save's median. The tails stay |
| A peer has only two batches of commits in flight | A commit call takes 134-256 ms | With 32: 243/2,899 ms | No gain by itself |
| After 1 s a writer competes with the directory's batcher | 17 commit attempts at the writer for a frame, where one would do | With 20 s and all four: frames fell from 120 to 95 a second. In the peak a frame's median fell from 14.1 to 5.6 s | Not shown. The batcher itself needs 0.6 s for a change, which nobody traced |
| The archive's messages | 3 calls for each save, or 4.5 with relays. The save itself makes 3.3. With a backlog, on 245: 10 | Not tried | |

With the swarm, the caches load at the link's rate. The 7-10 s that remain are in the layers (2.4-3.6 s) and the textures (13-15 s, against 8.4).

On 245 peers with warm caches, six peers and the leader were killed and six peers paused. No task on another machine failed. Loads took 6.3/10.9/19.0/28.9 s, and frames 2.7/16.4/28.6/32.4 s.

On one machine with 128 mounts, frames level off at 355 a second. Each costs about 160 calls, among them 14 linearizable reads with two probes each, 10 summaries, 43 fetches and 24 stores.

### What smaller clusters show

| 32 peers with four cores; seconds, median/p99 | Plain TCP | libtorrent | Crowd | One reader | The peer's CPU time for a GiB |
|---|---|---|---|---|---|
| 1 Gbit/s | 10.4/11.2 | 12.0/15.8 | 18.9/19.7 and 18.3/18.9 | 11.9 | 13.6-13.9; libtorrent 13.5 |
| Unlimited links | 5.0/7.0 | | 8.2/12.5, on cores that are 72% busy | 5.9 | 11.2 |

There a frame takes 0.3-0.5 s, and a save 42 ms at 1,600 a second. So 32 machines show only the uneven senders. The searches and the slow frames and saves need 245, and only 495 made tasks fail.

### One render node

These ran on one shared machine with 32 cores and 8-12 peers. A cause marked † comes from reading the code and one control run.

| Case | Result | Cause |
|---|---|---|
| A directory on the load's path changes 100 times a second | A warm load takes 805-1,078 ms instead of 90. One reader sends the leader 2,200-4,000 reads a second, of the 41,000-89,000 that it can answer | Eight revocations in a second end all leases on the directory |
| One lease holder stutters | The save of a file that nobody reads takes 250 ms instead of 2 | † Both of the writer's batches wait for revocations |
| Eight processes stream writes into the mount | A warm load takes 3 times as long, and 30-40 times on ten busy cores | † The FUSE channel has one queue, and handles a write of 1 MiB inline |
| 300 reads wait for the network | A cached file waits 7 s | Probably the limit on background requests |
| The holders send 2 MiB/s | 5-9 of 32 files fail with `EIO` | A slow holder counts as absent |
| 1, 8 and 32 threads open warm files | 9,600, 34,000 and 40,000 a second. ext4: 170,000, 1.0 million and 0.9 million | Six FUSE requests for each, and 27% of the CPU time in mutexes |
| Eight tasks overlap | Each has its own copy of a texture in the page cache. 32 sleeping tasks draw 8 MB/s from the ring | A file system for each commit index, and polling |
| `du` of a million files | The peer grows to 3.6 GB. In one flat directory it takes 353 s, and on ext4 2.9 | 1.1 KB for each kernel inode, outside the memory cache's limit; prefetch in name order only; a limit of 131,072 leases |
| The working set is 1.4 times the disk cache | The next frame fetches 98% again | First in, first out |
| A read at 1.8 GB/s | The disk cache keeps 17% | Its writer is limited to 256 MiB/s |
| One read of 4 MiB in each file | 3.8 times the bytes are fetched | The window is twice the run |
| One process makes small files | Untar 160-380 files a second, `rm` 500; `cp -a` commits four times for each file | One commit for each call |
| A new file of 100 bytes | 19-55 KB are stored | The path through the directory's B-tree is copied |
| The peer restarts | Mappings get `SIGBUS`, and descriptors `ENOTCONN` | The FUSE connection ends with the process |

No limit was found with 1.1 million saves in 135 s, ten of twelve peers killed under load, a file that five peers read and one saves 100 times a second, a listing of a million names (1.2 s), or 1,000 peers.

### The read path's roofline

Go prototypes on six idle cores with AVX-512, under Linux 7.3. Each figure is the median of three runs, which drift by a quarter. FUSE over io_uring and kernel TLS were unavailable.

| CPU seconds to receive, verify, cache, pass on and read one GiB | Cached READ | Direct I/O | Passthrough |
|---|---|---|---|
| With TLS, pooled buffers, batched wake-ups and direct cache writes of 4 MiB | **2.3** | 1.8 | 1.9 |
| With blocks that are encrypted once, and no TLS | 1.8 | 1.3 | 1.3 |

- TLS costs 0.54 to receive and 0.60 to send, BLAKE3 on one goroutine 0.22, FUSE with the page cache 0.75, the cache's write 0.03, and AES-CTR 0.14.
- More readahead, splice, `NOTIFY_STORE`, `sendfile` and cloned descriptors gained little or nothing. With reads of 4 KiB, direct I/O costs 2.5-4.0.
- Passthrough reads a complete file at 8.5 GB/s for 0.13, but needs Linux 6.9 and `CAP_SYS_ADMIN`, and excludes cached opens of that inode. A backing file that is only partly filled reads as zeros.
- A failed lookup costs 12 µs, and one of a shot's files 80. Longer entry timeouts save one request in six. A tenfold gain needs entries that stay valid and no OPEN, as in task views.
- Readers saw no error in 2,400 kills of a server whose descriptor another process held, with `FUSE_NOTIFY_RESEND` and resident reply buffers, nor in 400 with requests replayed from shared memory.
  Reply pages that fault, and cloned descriptors, gave failed or short reads.

## The swarm, the budgets and the leases on 245 machines

Questions that one machine cannot answer: do the ported swarm and the budgets for remedies fill the links of a crowd, does the peak still collapse, and which phase
of a directory's batch takes the time on real machines? 245 peers are the fewest that showed the searches and the slow frames.

The machines were of the kind above, with half of the studio's saves. The load generator is `pumalo bench`, which also reads saves and frames back on other machines. It found no wrong
answer in any run. Each figure is one run, of median/p90/p99/slowest seconds. Each build ran the workloads in sequence on a new cluster: crowd, peak, crowd, farm, frames, saves. So 62e90e5's later
rows may include a backlog from its peak. The two builds did not alternate. d513ad4 ran on other hosts than the two outer columns, with its peak after its farm.

| | Limit | 62e90e5 | d513ad4: the swarm, predictors, upload budgets and the batcher | 0f01452: also commit pacing, learned hedges and leases in parts |
|---|---|---|---|---|
| First crowd | 17.2 | 46.5/46.9/48.7/49.7 | 25.5/27.8/40.7/49.7 | 25.2/25.4/29.8/37.5 |
| Second crowd: layers | 0.2 | 9.3/9.5/9.5/9.6 | 1.4/2.4/4.0/4.4 | 1.4/1.6/2.5/9.9 |
| Its textures | 8.8 | 31.9/32.0/32.2/32.3 | 12.7/14.5/21.6/24.0 | 12.1/12.5/21.4/25.8 |
| **Its whole load** | **17.2** | **53.2/53.8/54.8/56.6** | **23.0/24.6/33.6/38.3** | **22.1/22.2/29.8/35.5** |
| Plain TCP just afterwards | 17.2 | 17.5/17.7/19.1/19.5 | 18.8/22.2/27.6/29.0 | 18.1/18.9/23.3/23.5 |
| Over the shot: the busiest sender; the median receiver | 1; 1 | 2.43; 1.17 | 1.43; 1.00 | 1.33; 1.05 |
| The peer's CPU seconds for a GiB, first and second crowd | | 24.6, 26.5 | 15.7, 10.7 | 15.2, 12.3 |
| Farm, cold tasks: layers | 0.2 | 1.3/2.1/4.8/5.5 | 1.3/4.6/10.8/12.9 | 1.2/2.3/3.3/6.3 |
| Their textures | 1.9 | 6.3/8.3/10.7/12.6 | 6.6/13.3/20.6/24.3 | 5.5/7.2/11.8/15.6 |
| **Their whole load** | **4.1** | **7.8/10.2/12.8/14.6** | **8.2/15.6/23.8/28.3** | **7.0/9.1/14.1/18.5** |
| Frames in the farm | 0.06 | 8.5/20.3/27.2/29.0 | 1.1/1.8/2.6/3.6 | 0.59/0.90/1.4/1.8 |
| Peak, cold tasks: layers | 0.2 | 5.4/13.5/17.1/19.0 | 5.5/17.6/36.7/48.2 | 3.8/7.3/13.3/36.3 |
| Their textures | 1.9 | 15.0/28.8/34.7/46.9 | 15.7/31.4/55.3/over 60 | 12.6/16.9/32.1/43.2 |
| **Their whole load** | **4.0** | **18.1/31.9/37.3/48.7** | **18.2/34.7/over 60** | **15.9/20.0/35.3/46.6** |
| Frames in the peak | 0.06 | 248 of 490 got `EIO`, and 33 took over 60 | 8.9/16.0/21.2/23.1 | 2.0/3.3/4.6/5.0 |
| Saves in the peak | 0.005 | 55% took over 60; 4,900 a second | 22.8/33.9/47.3/over 60 | 0.14/0.44/1.3/13.4 |
| Frames alone, a second; their median/p99 | | 26; 4.6/16.5 | 119; 1.9/2.8 | 319; 0.72/1.2 |
| 14,850 saves a second alone, median/p99 | 0.006 | 28/51 | 0.24/7.0, 0.10/4.2, 0.10/3.8 | 0.057/0.23 |
| 30,000 a second | 0.006 | 59% took over 30 | | 0.055/0.25 |

**The collapse is gone, and the crowd is near its links. The farm's and the peak's loads have hardly gained**, and the farm's p99 is worse in this pair of runs. In the peak the new build
completes three times the saves beside them.

| The first 90% of the machines, % | 62e90e5: first crowd | Peak | 0f01452: second crowd | Farm | Peak |
|---|---|---|---|---|---|
| Of the cores: the peer; the task; the kernel and tunnel | 26; 4; 33 | 16; 3; 19 | 25; 10; 35 | 16; 4; 18 | 27; 8; 28 |
| Stolen; idle while a read waits; idle | 11; 22; 4 | 6; 5; 51 | 8; 19; 4 | 4; 11; 46 | 7; 10; 21 |
| Of the link: receiving; sending | 46; 51 | 12; 12 | 79; 82 | 25; 22 | 21; 22 |
| Of the disk | 1 | 3 | 3 | 2 | 8 |
| Of the task's threads: in `read`; in path calls | 87; 9 | 61; 34 | 88; 9 | 74; 20 | 68; 26 |

The last 1% again lost 26-51% of their CPU time to their hosts. In a crowd they now send only 2-7% of their link, so nobody waits for them.

### A wrong guess about the peak

We expected the peak to hold once speculation took no leases and each transaction completed by itself. With d513ad4 it still collapsed, for two reasons that the fake clock had not charged for.

- **The leader's request rate.** Without the limit of two batches, each save was a request of its own, and slow calls added 2.3 probes of the ring for each. A commit call took 328 ms, and followers were dropped from
  the in-sync set. The leader's tunnel was 64% busy with the saves alone. See [the remedy](leader-request-rate.md).
- **Substitutes.** 161 hedged copies on a peer became 186 writes to substitutes. Each starts an urgent archive round, of 120 calls and their relays. The archive made 28,000 calls beside 8,400 stores. See [the remedy](overload-feedback.md).

### An upgrade, and faults

We then restarted all nodes of the 62e90e5 cluster with c278569, within about 25 s and without load.

| | Result |
|---|---|
| A crowd of a shot that 62e90e5 had cached on disk | 5.8/7.4/11.7/17.8; the median reader received 3% of it |
| A new shot's writer, on a limited link | Sends 3.0 times the shot, in 80 s |
| A crowd | 22.0/22.2/29.7/33.0, with layers in 1.9. Plain TCP: 17.7/21.3/30.3/34.4. 11.0 CPU seconds for a GiB |
| A crowd in which 6 peers are killed and 5 paused, about 9 s after their benchmark starts; the others | 21.8/21.9/23.8/27.0, and no failure. The leader was not killed, and no peer was slowed |

### What stands in the way

| Load | Measurement | Next |
|---|---|---|
| Crowd | The links idle during the 1.4-1.9 s of the layers. The median peer sends 1.09-1.13 shots, which is 19 s of its link, because the slow machines send nothing. A GiB takes 4,460 fetches | Textures during the layers; runs of blocks |
| Farm | A task waits for some 1,700 tiles in sequence. Each takes 8 ms, on a round trip of 2.8 | Tiles that overtake bulk data in the sender's queue; sources without stolen time |
| Peak | A tile takes 16 ms, and the cores are 63% busy. The peer's profile is flat: 29% in system calls | Fewer messages |
| | The archive still makes 10,500 calls beside 8,400 stores. A peer takes 53 writes as a substitute, although it hedges under 20 copies | Find what else substitutes; budget the urgent rounds for slow holders |
| Frames | A batch takes 38 ms to store and 27 ms to commit, and a fifth of the attempts [conflict](busy-directories.md#hundreds-of-writers) | One block for a batch |
| Saves | A store takes 6-8 ms, and a commit call 35-46 ms | Trace the commit at the leader |
| Writing a shot | 38-52 s on unlimited links, probably for its thousand small files in sequence | Not traced |

### What one machine paid

A quiet machine with 32 cores, 16 peers and 8 mounts; three alternating runs, in ms. The commands are in docs/performance.md of commit d022bbe, under "One workstation".

| | 62e90e5 | 7df3c54 |
|---|---|---|
| The small shot, median/p99 | 465/848, 383/570, 295/477 | 492/956, 512/942, 381/775 |
| Its just-published loads, median | 460, 390, 313 | **646, 574, 579** |
| Through `pumalo run`, median: cold; the next frame | 127, 98, 72; 63, 57, 43 | 104, 71, 82; 61, 38, 41 |
| Cold read of 2 GiB, MB/s | 442, 978, 1,300 | 703, 1,100, 988 |
| Its write | 151, 475, 646 | 463, 524, 567 |

| An earlier series | 62e90e5 | 8c7c5da |
|---|---|---|
| The small shot's p99 | 533, 438, 475 | 2,418, 2,497, 2,163: [a wait for offers](swarm.md), since fixed |
| Cold read of 2 GiB, MB/s | 823, 1,300, 1,200 | 1,000, 933, 948 |
| Sparse reads: bytes fetched over read | 1.37, 1.36, 1.36 | 1.23 in each |
| Frames by rename, median | 262, 192, 66 | 347, 53, 53 |
| Ring commits; linearizable reads, thousands a second | 240, 239, 233; 1,241, 1,327, 1,119 | 303, 240, 281; 1,275, 1,081, 1,236 |
| Write pause after the leader is killed, the longer of two | 64, 53, 62 | 66, 72, 55 |

Both are regressions. In three later quiet runs the large read took 1,708-1,854 ms against 1,364-1,453, which is a quarter longer. [lone-reader.md](lone-reader.md) traces it, and
[long-lived-readers.md](long-lived-readers.md) the small shot.

## 088713a on 495 machines

Only 495 machines made tasks of 62e90e5 fail. The question: does the peak hold there now, with all 30,000 saves a second, and what limits it that 245 machines did not show?

The machines and the benchmark are as above. Each figure is one run, of median/p90/p99/slowest seconds, in the order crowd, peak, frames on a new cluster. 62e90e5's figures are those of the first section, from
other hosts and another load generator. There was no wrong answer.

| | Limit | 62e90e5 | 088713a |
|---|---|---|---|
| First crowd: layers | 0.2 | 6.8/7.6/14.5/20.8 | 2.4/3.5/5.1/6.6 |
| Its textures | 8.8 | 25.3/25.5/40.9/51.0 | 14.4/16.3/23.4/27.5 |
| **Its whole load** | **17.2** | **47.0/47.8/60.8/66.7** | **25.1/25.5/33.1/39.0** |
| Plain TCP | 17.2 | 18.0/18.6/21.5/22.1 | 17.6/19.3/28.4/31.4 |
| Peak, cold tasks: layers | 0.2 | | 3.5/22.6/30.8/52.5 |
| Their textures | 1.7 | | 10.6/31.1/46.4/over 60 |
| **Their whole load** | **3.8** | A third failed or did not finish | **12.8/34.0/50.4/over 60**; 2 of 990 tasks timed out |
| Frames in the peak | 0.05 | 28.9/40.9/53.1/57.9 | 5.4/10.3/15.0/18.5 |
| Saves in the peak | 0.005 | 19.7/24.4/31.0/52.9 | 13.5/17.9/23.5/36.7 |
| Frames alone, a second; their median/p99 | | 42; 11.7/16.5 | 330; 1.4/2.3 |

| The first 90% of the machines, % | Crowd | Peak | Frames |
|---|---|---|---|
| Of the cores: the peer; the task; the kernel and tunnel | 26; 8; 29 | 20; 4; 21 | 7; 0; 11 |
| Stolen; idle while a read waits; idle | 10; 21; 6 | 13; 7; 35 | 10; 1; 72 |
| Of the link: receiving; sending | 70; 76 | 16; 17 | 3; 3 |
| Of the disk | 2 | 8 | 1 |
| Of the task's threads: in `read`; in path calls | 86; 11 | 55; 40 | |

The last 1% lost 20-59% of their CPU time to their hosts.

**The peak that held on 245 machines collapses on 495, and the machines wait for the ring.** A commit call took 235 ms and a read 51 ms, against 23 and 8 ms in the frames' run. While tasks ran, 8,600-18,000
saves a second completed, and 45,000 once they had ended. Two causes multiplied:

- The leader [paces its clients](leader-request-rate.md) to 14,000 requests a second, which is 28 for each peer. Reads and commits share those.
- Nearly half of the peers missed 600-2,400 lookups, in sequence, because earlier waste had used up the budget for predictions.

The first crowd's median reader received 1.02 times the shot and sent 1.20, and the busiest sent 1.51. A GiB took 13.7 CPU seconds and 4,350 fetches.

The questions for 32 and 64 machines afterwards: where does a tile's time go on real links, and what do more scheduler threads, a paced sender, huge pages and a directory's owner change?

## Relays, owners and tiles on 245 machines

The questions: does the leader still limit the peak at the full 30,000 saves a second, where is the ceiling of a directory's owner, and does a rolling reload in the peak fail a task? 64 machines
saturate neither the leader nor an owner.

The build is 8f4c37a, on a new cluster, with the workloads in the order of the rows. Each figure is one run, of median/p90/p99/slowest seconds. The other column is from other hosts, so nothing alternated.
No call failed, and no answer was wrong.

**These hosts starved the ring.** From 20 s into the first peak until the end of the second, the leader lost 20-64% of its CPU time, and mostly about half. During the saves alone, three followers lost 27-59%.
The rows marked † therefore show a slow ring, and cannot be compared with the earlier run, in which we did not record the members' stolen time. Nor can they clear the relays, which had no run without them.

| | Limit | 0f01452 | 8f4c37a |
|---|---|---|---|
| The writer sends, over its shot: median; most | 1 | 3.0 | 1.31; 1.67, beside 20 other writers for which it also forwards |
| First crowd: layers | 0.2 | | 1.8/2.6/5.4/7.0 |
| Its textures | 8.8 | | 13.4/15.4/24.4/36.8 |
| **Its whole load** | **17.2** | **25.2/25.4/29.8/37.5** | **24.0/24.4/35.5/51.1** |
| Plain TCP | 17.2 | 18.1/18.9/23.3/23.5 | 18.6/22.8/31.4/31.5 |
| Peak with 14,850 saves a second, cold tasks: layers † | 0.2 | 3.8/7.3/13.3/36.3 | 2.3/3.9/9.5/18.5 |
| Their textures † | 1.9 | 12.6/16.9/32.1/43.2 | 6.5/11.6/22.8/33.8 |
| **Their whole load** † | **4.1** | **15.9/20.0/35.3/46.6** | **8.2/14.4/26.5/37.0** |
| Its frames † | 0.06 | 2.0/3.3/4.6/5.0 | 1.7/5.1/7.4/9.3 |
| Its saves † | 0.006 | 0.14/0.44/1.3/13.4 | 0.14/1.5/4.3/9.7 |
| Its saves of the first 20 s, median/p99 of each 5 s | 0.006 | | 0.035-0.058/0.25-0.41 |
| Frames alone, a second; their median/p99 † | | 319; 0.72/1.2 | 233; 0.92/1.7 |
| Peak with 30,000 saves a second, twice the studio's rate for each machine: cold loads † | 3.8 | | 9.3/16.5/38.8/48.6 |
| Its saves † | 0.005 | | 2.8/8.8/24.8/38.6 |
| 30,000 saves a second alone † | 0.006 | 0.055/0.25 | 0.31/1.9/5.0/7.8 |
| The first peak again, while every peer reloads once within 36 s: cold loads † | 4.0 | | 18.7/33.4/51.9/56.5 |
| Its saves † | 0.005 | | 0.14/3.5/15.1/27.9 |
| `peer reload` there, the whole command: median/p99 | | | 8.5/13.8 |

| The first 90% of the machines, % | Crowd | Peak | Frames | Peak with reloads |
|---|---|---|---|---|
| Of the cores: the peer; the task; the kernel and tunnel | 27; 9; 32 | 21; 6; 17 | 8; 0; 23 | 37; 6; 24 |
| Stolen; idle while a read waits; idle | 12; 17; 4 | 14; 5; 38 | 9; 1; 59 | 15; 5; 13 |
| Of the link: receiving; sending | 74; 80 | 20; 20 | 4; 4 | 23; 23 |
| Of the disk | 3 | 9 | 1 | 9 |
| Of the task's threads: in `read`; in path calls | 87; 10 | 66; 28 | | 64; 31 |

The last 1% of the loads ran on machines that lost 44-60% of their CPU time, and had 2-15% idle. In the crowd they lost 49-53%. So the p99 of the loads is CPU time on starved machines.

On 64 peers with quieter hosts, 7894e99 had this, with the studio's rate for each machine: a first crowd of 18.9/22.3 beside TCP's 18.5/19.1, cold loads in the peak of 4.5/10.0, frames of 0.31/0.68, and saves of 0.025/0.16.

### What stands in the way

| Load | Measurement | Next |
|---|---|---|
| Every commit | The ring applied 184-198 entries a second before its leader was starved, and 18-56 afterwards. With starved followers it applied 19-75. A relayed call took 78 ms | A slow leader hands over; a slow follower is left out sooner; a run without relays |
| Frames | One owner committed 152 batches of 51 changes, with hardly a conflict. Each took 27 ms to store and 66 ms to commit | The same. The owner's ceiling is still unknown |
| The peak's loads | A task makes about 1,300 tile requests, of 11 ms each | Less CPU time for each request |
| Crowd | 15.6 CPU seconds for a GiB, and a reader receives 1.10 shots. Each peer sent 86 MB of the archive's backlog from the 21 new shots meanwhile | The archive yields more; less CPU time |
| Reloads | None failed a task, but the peers used three quarters more CPU time, and loads took twice as long. A locate just afterwards took 0.9 s | Hand over the locations and the overlay's state |

### One machine

A quiet machine with 32 cores, 16 peers and 8 mounts; three alternating runs, in ms.

| | 62e90e5 | eea4b2d | In the series before, d0e96bd |
|---|---|---|---|
| Cold read of 2 GiB | 1,447, 1,354, 1,420 | 1,512, 1,527, 1,581 | 1,864, 1,793, 1,770 |
| Its write | 3,163, 3,506, 3,122 | 3,308, 3,343, 3,117 | 3,385, 3,354, 3,373 |
| The small shot, median/p99 | 268/394, 256/396, 229/363 | 311/483, 302/574, 291/507 | 355/775, 315/586, 288/574 |
| Its just-published loads, median | 289, 301, 269 | 351, 382, 353 | 465, 409, 374 |

The large read is now 8% slower than at 62e90e5, and the small shot still 18% at the median and 29% at the p99.

| A later series, on a noisier host | 62e90e5 | 09a6c75 |
|---|---|---|
| The small shot through `pumalo run`, median ms: cold; the next frame | 75, 74, 82; 45, 49, 49 | 107, 95, 103; 56, 58, 59 |
| Ring commits, thousands a second; their p99 in ms | 208, 210, 182; 20, 23, 23 | 227, 220, 208; 34, 26, 31 |
| Those commits beside 500 followers on the same cores | | 215, 154, 164 |
| A follower's delay, median/p99 in ms | | 26/73, 28/57, 27/70 |
| Linearizable reads, thousands a second | 815, 1,169, 714 | 1,240, 1,214, 855 |
| Write pause after the leader is killed, the longer of two | 62, 58, 63 | 62, 73, 69 |

`pumalo run` starts in a package initializer, which must precede the slow ones. Its one call of the keeper's package had made it wait for those of protobuf and Prometheus. That call now has a package of its own, and a test lists the dependencies.

| With that, on a quiet machine; three alternating runs | 62e90e5 | 5af6bc0 |
|---|---|---|
| The small shot through `pumalo run`, median ms: cold; the next frame | 114, 75, 71; 49, 40, 42 | 80, 84, 83; 48, 50, 49 |
| The pause with 100,000 known files, s: a reload; a kill and a start | | 0.83, 0.92, 0.86; 0.56, 0.63, 0.57 |
| 1,000 peers: ready, s | 20, 18, 16 | 15, 16, 17 |
| 30 s later: mean % of a core; MiB at p99 | 0.26, 0.24, 0.24; 47, 46, 46 | 0.23, 0.23, 0.24; 48, 48, 48 |
| Their first small shots, median/p99 ms | 1,725/3,834, 1,230/2,371, 930/2,085 | 605/1,128, 846/1,329, 629/1,175 |

The next frame is still about 7 ms slower, which we have not traced.

## The relays' control run on 245 machines

The questions: do the relays help or harm at 30,000 saves a second and in the peak, when one cluster alternates between them and direct calls? And where does a peer's CPU time go there? Fewer machines do not load the leader enough.

The build is d4a30f0 with a temporary switch for the relays. The rows ran on one cluster, in this order within each workload. Figures are median/p99 seconds. No answer was wrong.

| | With relays | The leader's stolen time, % | Direct calls | The leader's stolen time, % |
|---|---|---|---|---|
| 30,000 saves a second, alternating | 0.085/1.15, 0.053/1.26, 0.043/0.40 | 16, 17, 8 | 0.138/1.53, 0.430/2.08, 0.038/0.38 | 22, 23, 5 |
| Peak: cold loads | 7.2/21.5 | 23 | 9.4/36.6; one task timed out | 42 |
| Its frames; its saves | 1.0/2.4; 0.091/0.77 | | 3.1/8.1; 1.53/10.6 | |
| Frames alone, a second | 332 | 35 | 786 | 4 |

**Every row follows the leader's stolen time more than the switch.** The relays cost nothing visible beside a healthy leader, and seem to protect a starved one, so they stay. The peak's and the frames' pairs are confounded and show no more than that.
With a healthy leader one directory takes 786 frames a second, so the earlier 233-330 were the ring's limit and not the owner's.

The first crowd took 23.1/33.6 beside TCP's 18.3/22.1, and 13.4 CPU seconds for a GiB. The peak's three slowest machines lost 56-62% of their CPU time, and were idle for 7-8%. The first 90% were idle for 47%.

## Less CPU time and a ring that avoids slow members, on 245 machines

The questions: does the leader hand over on real stolen time, and without flapping? What do pooled buffers, less spinning and grouped saves give the starved machines, which are the p99? Where is the owner's ceiling now?

Each figure is one run, of median/p90/p99/slowest seconds. The builds ran on different clusters, and **ebd8e3f had the quieter hosts**: its first 90% lost 5% of their CPU time in the peak, against 10%. So the gain is not all the code's. No call failed, and no answer was wrong.

| | Limit | d4a30f0 | ebd8e3f |
|---|---|---|---|
| First crowd: layers | 0.2 | 1.8/2.4/3.8/4.6 | 1.4/1.7/3.8/4.7 |
| Its textures | 8.8 | 12.8/13.8/22.7/23.1 | 11.3/11.9/19.2/19.6 |
| **Its whole load** | **17.2** | **23.1/23.5/33.6/35.9** | **20.3/20.4/27.3/28.8** |
| Plain TCP | 17.2 | 18.3/19.2/22.1/22.8 | 18.3/19.1/20.5/22.2 |
| Over the shot: the busiest sender; the median receiver | 1; 1 | 1.41; 1.06 | 1.18; 1.02 |
| The peer's CPU seconds for a GiB | 2.3 | 13.4 | 8.4 |
| Peak with 14,850 saves a second, cold tasks: layers | 0.2 | 1.8/3.3/7.2/9.0 | 1.4/2.0/3.6/5.7 |
| Their textures | 1.5 | 5.4/9.4/16.8/24.5 | 4.2/5.7/12.4/19.9 |
| **Their whole load** | **3.6** | **7.2/11.4/21.5/28.8** | **5.7/7.5/14.9/21.1** |
| Its frames | 0.05 | 1.0/1.5/2.4/2.6 | 0.44/0.66/1.07/1.9 |
| Its saves | 0.004 | 0.091/0.25/0.77/4.2 | 0.024/0.085/0.26/2.8 |
| Farm: all tasks; cold ones | 3.6 | | 4.6/6.2/14.1/17.7; 4.7/6.4/14.1/17.7 |
| 30,000 saves a second, median/p99 | 0.004 | Above | 0.024/0.13, 0.029/0.11 |
| 59,400 | 0.005 | | 0.035/0.22/1.09/6.7 |
| Frames alone, a second; their p99 | | 332, 786; 5.4, 0.67 | 948, 917; 0.60, 0.55 |

| ebd8e3f, % | Crowd: first 90% | Last 1% | Peak: first 90% | Last 1% | Farm: first 90% | Last 1% |
|---|---|---|---|---|---|---|
| Of the cores: the peer | 19 | 16-19 | 17 | 18-21 | 14 | 14-17 |
| The task | 9 | 9-10 | 6 | 6-7 | 4 | 3-4 |
| The kernel and tunnel | 31 | 9-15 | 16 | 4-7 | 16 | 5-11 |
| Stolen | 5 | 50-57 | 5 | 30-60 | 6 | 50-60 |
| Idle, also while a read waits | 36 | 7-8 | 56 | 9-40 | 61 | 15-21 |
| Of the link: receiving | 86 | 61-64 | 19 | 14-19 | 31 | 16-27 |
| Of the disk | 4 | 8-10 | 11 | 18-29 | 3 | 6-9 |

One leader handed over during the peak. The crowd's first 90% are within 12% of plain TCP, and its last 1% have no idle core.

**The peak's p99 is no longer the saves' doing**: the farm alone has the same. Its slowest machines still have idle time, and spend 12 s on textures. A task waits for about 1,300 tiles in sequence, each with several wake-ups of a core, and such a host
delays every wake-up. We infer that from these shares, and have no trace from such a machine.

## One render node on a real link

The questions for 32 machines: does a feature shot fill a real link, how fast is its next frame from a real disk, and how close is a crowd to plain TCP when only the cores limit it?

The build is 18c2d89. There was no wrong answer.

| 32 peers with four cores and unlimited links; median/p99 seconds | First | Second | Third |
|---|---|---|---|
| Crowd | 5.6/12.0 | 5.3/9.4 | 5.5/15.1 |
| Plain TCP | 5.3/9.8 | 5.4/8.1 | 6.4/8.8 |
| The peer's CPU seconds for a GiB | 6.8 | 6.6 | 7.6 |

The median is at plain TCP's, where 62e90e5 took 1.6 times that. The p99 is the one slowest machine.

| One reader with a link of 2 Gbit/s; seconds | The mount | `pumalo run` | Limit |
|---|---|---|---|
| Four cores, 6 GB, of which 94% is remote: cold | 27.5 | 24.6 | 22.6 |
| Its next two frames; the share that they fetch | 17.8, 17.9; 60-63% | 18.1, 19.5; 65% | |
| Eight cores, 2.5 GB, of which 86% is remote: cold | 15.0 | 8.9 | 8.6 |
| Its next three frames, median/slowest; they fetch nothing | 3.3/4.4 | 1.8/2.4 | ext4 on that disk: 0.67 |

- The first reader's disk had room for a cache of only 2 GB, which we had not planned. We also gave its benchmark wrong directories to evict, which it reported as errors, so its next frames could use the page cache.
- A cold frame fills the link, except for the mount's 15.0 s, during whose run the host stole 42% of the reader's CPU time. It stole 10% during `pumalo run`, and 2% during ext4's.
- **The next frame takes 2.6-4.9 times ext4's time**, where one shared machine had shown 1.4-2.2. This virtual disk reads 3.7 GB/s. Of the peer's 2-3 CPU seconds for a GiB, half read its disk into new pages, 15% are the replies to the kernel, and 10% the hash. [`O_DIRECT` lost](disk-cache.md) on the shared machine.
- **Writing a 6 GB shot through a mount took 94 and 169 s**, with two writers at once. Its 11,000 files are the likely cause.

## Cloud nodes on 125 machines

The question: how soon have peers without storage joined and loaded a shot over real links, and what does the silent loss of a fifth of them cost the others? This is a quarter of the studio's 200 and 295.

18c2d89 ran on 50 storing peers and 74 without storage, all with two cores and 500 Mbit/s. Each figure is one run, over the 58 readers that never failed, so its p99 is the slowest one.

| | Seconds |
|---|---|
| From the first `join` until all 74 are ready | 6.8 |
| From then, their first crowd: median/p99 | 18.0/19.8. It ended 28 s after the first `join` |
| A second crowd | 18.0/28.8 |
| A third, in which 15 of them freeze 7 s after its start | 16.4/24.5 |

No call failed, the storing peers repaired no byte in the next minute, and `status` had no problem. The loss is within the spread of the two other runs. A load can beat the limit of 17.2 s, because only senders are limited, and here the storing peers send without reading.

## The final build on 245 machines

The questions: do the larger allowance for slow tasks and the later changes of the ring shorten the peak's p99, and does the peak hold with all 30,000 saves a second?

The build is 7068bce, on a new cluster. Each figure is one run, of median/p90/p99/slowest seconds. No call failed, no answer was wrong, and the leader did not change under load.

| | Limit | 7068bce |
|---|---|---|
| First crowd: layers; textures | 0.2; 8.8 | 1.5/1.9/4.0/5.7; 11.8/12.7/18.2/22.0 |
| **Its whole load** | **17.2** | **21.4/21.5/27.5/31.4** |
| Plain TCP | 17.2 | 18.9/21.8/24.8/28.4 |
| The busiest sender; the median receiver; CPU seconds for a GiB | 1; 1; 2.3 | 1.32; 1.05; 10.7 |
| Peak with 14,850 saves a second, cold tasks: layers; textures | 0.2; 1.8 | 1.6/2.7/5.2/9.3; 4.9/7.2/18.3/21.8 |
| **Their whole load** | **3.9** | **6.5/9.3/21.3/23.4** |
| Its frames; its saves | 0.05; 0.005 | 0.52/0.74/1.14/1.6; 0.030/0.11/0.33/2.4 |
| 30,000 saves a second, alone | 0.006 | 0.030/0.052/0.28/2.0 |
| Frames alone: a second; their times | 0.034 | 648; 0.28/0.65/1.44/2.3 |
| Peak with 30,000 saves a second: cold loads | 3.9 | 8.7/16.0/25.1/28.1 |
| Its frames; its saves | 0.06; 0.006 | 0.58/0.87/1.44/1.9; 0.043/0.31/2.7/12.8 |

| The peak, % | First 90% | Last 1% | With 30,000 saves: first 90% | Last 1% |
|---|---|---|---|---|
| Of the cores: the peer; the task | 19; 6 | 23-25; 6-8 | 25; 8 | 26-31; 8-10 |
| The kernel and tunnel | 18 | 5-14 | 20 | 11-17 |
| Stolen | 7 | 44-59 | 7 | 28-48 |
| Idle, also while a read waits | 51 | 8-10 | 40 | 8-17 |

**Every row is worse than ebd8e3f's, and the peak's p99 is back at d4a30f0's.** Plain TCP was slower here too, and the first 90% lost 7% of their CPU time instead of 5%. So these runs cannot tell the hosts from the later commits, and they do not show that the peak's p99 has improved at all.
The saves and frames have: with a similar p99 of the loads, they take a third and a half of d4a30f0's time at the median. The ring now carries 30,000 saves a second beside the loads, where 8f4c37a's took 2.8/24.8 s.

### What stands in the way

| Load | Measurement | Next |
|---|---|---|
| The peak's p99 | The slowest machines lose half of their CPU time. Here they had under a tenth idle, and on the earlier cluster up to 40%. A peer uses 45-51 CPU seconds for each GiB that its tasks read, against 27 in the farm alone | Fewer tiles in sequence; less CPU time for a save and for others' stores; two builds alternating on one cluster |
| Layers | 1.0-1.6 s against 0.2 | Not traced further |
| Frames | 650-950 a second, from 245 writers in a closed loop that take 0.23-0.28 s each | [Four reads and four changes in sequence](owner-throughput.md) |
| Saves | The median is 24-35 ms up to 59,400 a second. The p99 grows with the rate, and was not traced to machines | |

### One machine

A quiet machine with 32 cores; three alternating runs. The first three rows are of 2e02aa3, and the others of 5d59ea1.

| | 62e90e5 | Now |
|---|---|---|
| The small shot on 16 peers, median/p99 ms | 340/554, 262/375, 254/391 | 305/529, 295/536, 277/453 |
| 1,000 peers: ready, s; % of a core | 15, 16, 16; 0.33, 0.31, 0.31 | 18, 20, 19; 0.27, 0.22, 0.23 |
| Their resident MiB at p99, without `grpcnotrace` | 50, 50, 50 | **64, 62, 62** |
| The small shot through `pumalo run`, median ms: cold; the next frame | 94, 61, 59; 45, 42, 37 | 80, 74, 77; 44, 46, 43 |
| 2 GiB, ms: write | 10,648, 3,078, 3,999 | 4,086, 3,568, 3,026 |
| Cold read | 2,732, 1,463, 1,760 | 1,949, 1,596, 1,600 |

The large read is level again. The small shot is still 13% slower at the median of the three runs, and 35% at the p99. Part of the added memory is [the backup's libraries](backups.md), in pages that the processes share.

## MooseFS on one busy machine

4f1c69b with 16 peers and 8 mounts, and MooseFS 3.0.117 with three copies, which syncs only for the tiles. Three alternating runs, of median/p99 ms. No answer was wrong.
**Other work kept the 32 cores at a load average of 120-141**, and at 70-128 in an earlier series, without the [prediction of search paths](long-lived-readers.md#a-search-path-that-was-just-written).

    pumalo bench shot-load --mounts M --rate 10 --duration 8s --large-shot-files 0
    pumalo bench search-path --mounts M
    pumalo bench texture-reads --mounts M

| | Pumalo | MooseFS | Ratio of the p99s | In the earlier series | Target |
|---|---|---|---|---|---|
| The small shot | 151/338, 147/384, 178/493 | 1,448/2,034, 5,731/7,489, 7,367/8,900 | 0.17, 0.05, 0.06 | 0.22, 0.43, 0.10 | 0.3 |
| Start-up, first | 1,915/2,335, 2,236/3,185, 2,647/3,542 | 6,899/7,554, 7,461/7,812, 10,732/11,029 | 0.31, 0.41, 0.32 | 0.30, 0.43, 0.36 | 0.3 |
| Start-up, later | 628/808, 722/952, 879/1,175 | 5,805/6,554, 8,340/10,486, 9,903/11,722 | 0.12, 0.09, 0.10 | 0.10, 0.08, 0.17 | 0.3 |
| Sparse tiles | 0.70/4.2, 0.68/2.9, 0.85/5.2 | 0.42/3.5, 0.70/4.8, 1.13/5.5 | 1.19, 0.62, 0.95 | 0.22, 0.59, 3.52 | 0.8 |

That load slows MooseFS far more than Pumalo, so these ratios do not show that a target is met. On a quiet machine its small shot has had a p99 of 1,050-1,160 ms, of which 0.3 is 315-350.

| What stands in the way | Measurement |
|---|---|
| The small shot | On the quiet machine, [three quarters of a load](long-lived-readers.md#a-third-trace-on-the-quiet-machine) pass between a reply and the caller's next request, 2,500 times. Only a task view has fewer requests |
| The first start-up | On a new cluster it took 1,158/1,328 ms. In this series it follows the small shot in the same process group, whose budget for predictions is probably still spent. That was not traced |
| Sparse tiles | A tile is one READ and one fetch, which takes 0.43 ms of its 0.65. No locate or ring read precedes it, and four threads wake in sequence |

## The release on 495 machines

The questions: does the peak, which collapsed on 495 machines at 62e90e5 and at 088713a, now hold there with all 30,000 saves a second? What do 5% of the peers and the leader cost the others when they fail in it?
245 machines never showed that collapse.

The build is f1cd4e5. The workloads ran once each on one new cluster, in the order crowd, peak, frames, saves, and the peak with faults. The other columns are from other hosts, and 62e90e5's from another load generator, so nothing alternated.
Figures are median/p90/p99/slowest seconds. No answer was wrong, and no call failed before the faults. The build lacks the later fixes of [an exchange and a creator's mode](promise-check.md), and of [late probes](archive-policy.md#late-probes-on-full-links).

| | Limit | 62e90e5 | 088713a | f1cd4e5 |
|---|---|---|---|---|
| First crowd: layers | 0.2 | 6.8/7.6/14.5/20.8 | 2.4/3.5/5.1/6.6 | 2.1/2.5/4.1/4.7 |
| Its textures | 8.8 | 25.3/25.5/40.9/51.0 | 14.4/16.3/23.4/27.5 | 12.2/12.7/15.5/20.3 |
| **Its whole load** | **17.2** | **47.0/47.8/60.8/66.7** | **25.1/25.5/33.1/39.0** | **21.6/21.7/23.7/28.2** |
| Plain TCP | 17.2 | 18.0/18.6/21.5/22.1 | 17.6/19.3/28.4/31.4 | 17.9/18.7/28.1/29.0 |
| The busiest sender; the median reader; the peer's CPU seconds | 1; 1; 2.3 | 2.4; 1.17; 21-26 | 1.51; 1.02; 13.7 | 1.30; 1.02; 10.2 |
| Peak, cold tasks: layers | 0.2 | | 3.5/22.6/30.8/52.5 | 1.8/2.7/4.9/13.3 |
| Their textures | 1.7 | | 10.6/31.1/46.4/over 60 | 5.0/6.9/12.3/20.1 |
| **Their whole load** | **3.8** | A third failed or did not finish | **12.8/34.0/50.4/over 60** | **6.8/9.2/14.9/25.7** |
| All its tasks | | At least 9.5/14.1/26.8/51.4 | | 6.5/9.0/14.9/25.7 |
| Its frames | 0.05 | 28.9/40.9/53.1/57.9 | 5.4/10.3/15.0/18.5 | 0.47/0.68/0.96/3.1 |
| Its saves | 0.005 | 19.7/24.4/31.0/52.9 | 13.5/17.9/23.5/36.7 | 0.046/0.11/0.30/2.9 |
| 30,000 saves a second alone | 0.009 | 1.2/2.5/3.4/9.9 | | 0.037/0.057/0.13/1.1 |
| Frames alone: a second; their times | 0.035 | 42; 11.7/13.6/16.5/18.2 | 330; 1.4/2.3 | 962; 0.43/0.65/1.7/14.2 |

A load's limit is its bytes over the link's rate, and for a sparse task also 2,400 dependent reads of one round trip on four threads. The crowd's p99 beats plain TCP's only because that was slow here: it is 1.38 times the link's time.

| % | Crowd: first 90% | Last 1% | Peak: first 90% | Last 1% |
|---|---|---|---|---|
| Of the cores: the peer | 23 | 18-30 | 18 | 21-35 |
| The task | 9 | 6-12 | 6 | 6-10 |
| The kernel and tunnel | 32 | 12-23 | 17 | 8-31 |
| Stolen | 7 | 30-51 | 6 | 12-53 |
| Idle, also while a read waits | 29 | 8-12 | 53 | 11-21 |
| Of the link: receiving | 81 | 62-74 | 19 | 16-21 |
| Of the disk | 4 | 7-10 | 10 | 13-31 |
| Of the task's threads: in `read`; in path calls | 87; 9 | 77-79; 16-21 | 67; 27 | 49-62; 32-47 |

**The peak holds.** Every five seconds completed 29,700 to 30,100 saves a second, so no backlog grew in its 45 s. The leader used 2.8 of its eight cores, and did not change.
Its first 90% wait for tiles in sequence. Its last 1% have almost no idle core: two lost half of their CPU time to the host, and the others needed up to twice the CPU time for the same work. Four of those five were also the crowd's last.

### With faults

About 10 s into a second peak on new shots, 25 peers failed: nine were killed, eight paused, and eight stopped for nine tenths of the time. The leader was killed, and by a race in our script its successor too, within a second.
We did not check whether a directory's owner was among the victims.

| The other 470 machines | Without faults | With them | p99 |
|---|---|---|---|
| Loads | 6.5/9.0/14.9 | 7.1/12.0/20.2 | 1.35 times |
| Frames | 0.47/0.68/0.96 | 0.69/1.2/2.1 | |
| Saves | 0.046/0.11/0.30 | 0.075/0.29/1.2 | |
| A peer's calls that add fragments to the archive | 395 | 2,402 | |

The saves kept their rate, with a p99 of 1.4 s for ten seconds and about 0.6 afterwards. [Urgent archiving](bugs/both-survivors-archive-the-same-blocks.md) is the likely cause of the rest, but the ordinary archiving of the earlier saves had also become due, and we ran no control.

**Two machines got `EIO`:** 2 loads, 32 read-backs and 2,147 saves. The network's own monitor listed five machines as having lost links, these two among them. One had lost its link to the third leader, and the other to the fourth, which took over by a handover.
The other three had no error. So the likely cause is that a peer which reaches only followers cannot work, although followers relay for it under load. We have neither machine's log.

### Two zones

32 peers of 815452e, 16 in each zone, with two cores and 500 Mbit/s, ran one crowd each way. It took 18.8/19.3/20.5 s without a limit between the zones, and 18.2/18.9/22.5 with 2 Gbit/s. That is 1.10 times at the slowest machine, and the control has zones too.
Ten simultaneous writers there sent 1.55 times their shots, against 1.24 for 17 among 495.

### What stands in the way

| Target | Measurement | What it would take |
|---|---|---|
| The peak's loads in 6/10 s, and the farm's in 4.5/8 | Textures take 3.2 s after the layers at the median, and 7.4 at p99, with the link 80% idle. The last 1% are out of CPU time, at 48 CPU seconds for each GiB read on the median peer | [About 1,000 tiles in sequence](tiles.md) follow from fetching at most 1.4 times the bytes; half as many need 1.9 times. The CPU profile is [flat](peak-cpu.md) |
| Layers in 1 s | 1.8-2.1 s, and 0.9-1.1 on 32 machines | About 9,000 FUSE requests for a task, which `pumalo run` would cache. The growth with the cluster was not traced |
| 8 CPU seconds for a GiB | 10.2, in 4,460 fetches; 7.2-7.5 on 32 machines | Fewer or cheaper requests. The journal has what was tried [for each request](cpu-per-request.md) and [each byte](cpu-per-byte.md) |
| 2,000 frames a second | 962, with the writers 71% idle. A frame is three calls to the owner of 107 ms each. [The model](frame-steps.md), which has no CPU time or syncs, gave 2,868 | A faster owner, or shards of the directory, which were not built |
| Saves in 0.025/0.1 s | A store takes 7 ms and the call through a relay 19 ms. Four of the five slowest machines lost half of their CPU time | Probably less [pacing](leader-request-rate.md), which protects the leader. We did not split the 19 ms |
| 1.15 times under faults | 1.35 times | Archiving each block once, for which [the durability model](durability.md) has no margin |

Not run on 495 machines: the farm alone, a second crowd, five minutes of the peak, the highest rate of saves, and a burst above it. 245 machines took 59,400 saves a second at a p99 of 1.1 s.

### The release on one machine

A quiet machine with 32 cores; three alternating runs. The build is fbdb6dd.

| | 62e90e5 | Now |
|---|---|---|
| The small shot on 16 peers, median/p99 ms | 317/656, 246/384, 252/407 | 281/452, 299/443, 284/534 |
| Through `pumalo run`, median ms: cold; the next frame | 82, 73, 58; 44, 41, 40 | 76, 81, 78; 41, 48, 45 |
| Its cold loads' slowest, ms | 198, 136, 119 | 192, 199, 214 |
| 2 GiB, ms: write | 10,261, 3,102, 3,208 | 3,203, 3,241, 3,321 |
| Cold read | 2,681, 1,886, 1,712 | 1,829, 1,917, 1,851 |
| Sparse reads: bytes fetched over read | 1.36, 1.37, 1.37 | 1.23 each |
| Ring commits, thousands a second; their p99 in ms | 255, 253, 253; 17, 17, 18 | 268, 253, 276; 22, 25, 18 |
| Those commits beside 500 followers | | 269, 267, 261 |
| Linearizable reads, millions a second | 1.41, 1.32, 1.41 | 1.32, 1.25, 1.36 |
| The longest write pause, ms: leader killed | 79, 66, 60 | 66, 69, 72 |
| Leader paused; follower paused | 743 each; 145, 133, 148 | 768, 768, 711; 151, 124, 143 |
| 1,000 peers: ready, s; % of a core; MiB at p99 | 17, 15, 16; 0.26, 0.28, 0.28; 49, 51, 50 | 16, 16, 17; 0.29, 0.29, 0.30; 54, 54, 53 |
| Their first small shots, median/p99 ms | 632/1,173, 499/804, 577/1,039 | 652/1,013, 663/1,049, 646/989 |

The idle peer is within its 60 MiB again. **The small shot is still 13% slower at the median of the three runs**, and 11% at the p99; a cold task's slowest load and the commits' p99 are worse too.
We accept that for the main job: a small shot loses 30 ms, where a production shot gains 25 s and the peak no longer fails. But we have not shown that the loss is a necessary cost of that gain.

On another quiet machine, 17be727 alternated with the tag `baseline` (7491a6e) and with MooseFS. The baseline ran its own benchmark program.

| Median/p99 ms | 17be727 | MooseFS | `baseline` |
|---|---|---|---|
| The small shot | 301/495, 311/445, 310/586 | 791/935, 745/848, 764/908 | 2,094/2,788, 1,555/1,936, 1,603/1,984 |
| A first start-up | 4,646/5,008, 3,686/4,110, 3,912/4,371 | 8,085/8,527, 7,430/7,698, 7,509/7,803 | |
| Later ones | 3,521/3,807, 3,242/3,399, 3,211/3,345 | 8,044/8,842, 7,537/7,925, 8,062/8,514 | |
| Sparse tiles | 0.94/2.1, 0.92/3.5, 0.85/1.8 | 0.62/1.2, 0.48/2.1, 0.49/9.8 | |
| Frames | 32/45, 30/40, 28/39 | 38/60, 34/55, 39/65 | |

These replace the ratios from the busy machine, whose load had slowed MooseFS far more than Pumalo.

One run of d022bbe had 20 million identities and 150,000 commits a second for 10 minutes. A member wrote 671 bytes for each commit, where 0.2.0 wrote 377 ([the cause](ring-generations.md)), and had 8.8 GiB on disk instead of 5.2. During its restart of 8 s the commits' p99 was 768 ms instead of 25.
We did not keep that run's latency before the restart. A second run, of 91ff6d2, had [a p99 of 503 ms](bugs/sustained-commits-stall.md) there, against 0.2.0's 24. Nothing makes up for that loss.
