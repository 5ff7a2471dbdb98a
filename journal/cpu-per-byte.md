# CPU time for each byte

A peer spent 3.5 to 5.7 CPU-seconds on each GiB of a crowd on one machine, and 9.4 on separate ones. The targets are 2.5, and half of
9.4. **The first is missed, and the second was not measured.** Figures are CPU-seconds per GiB that a peer's mount reads, unless a unit is given.

The measurements are from commit 26137bb, which also had a crowd scheduler and a readahead that were then removed. Of its changes, this entry
keeps the hash on one goroutine, the disk cache's `O_DIRECT` writes, and the two changes of the FUSE channel.

## Method

`pumalo bench shot-load --shot-size 1GiB --bystanders 0` on a new local cluster for each run: 16 peers, 3 ring members, and 6 mounts of which 5 read.
A reader sent 0.3 to 0.7 of the shot. The machine was a 32-core AMD EPYC virtual machine with AVX2 that ran nothing else. Variants were switches in one
build, and alternated. Rows of different tables come from different machines and commits, so compare only within a row.

| Setting | Meaning |
|---|---|
| Pinned | Each reading peer has two cores |
| Limited | Pinned, and `tc` limits what each reader receives to 900 Mbit/s |
| New memory | Limited, with 4 mounts, on memory that the virtual machine has never touched |

## Roofline

| Step | One core | Seconds per GiB |
|---|---|---|
| BLAKE3 | 4.0 GB/s | 0.27 |
| AES-GCM, to receive | 3.4 GB/s | 0.31 |
| AES-GCM, to send | 4.5 GB/s | 0.24 |
| One copy to memory, for the FUSE reply | 13.7 GB/s | 0.08 |
| TCP in both directions, from an earlier measurement | | 0.46 |
| Sum | | 1.4 |

The rest is not paid for each byte, but for each request, wake-up and new page. A limited run of 7.0 s, before the last two changes, had these
shares, which overlap in part:

| Share | Where |
|---|---|
| 19% | Receiving payloads: socket, TLS, allocation |
| 16% | Go's monitor thread and scheduler |
| 10% | Sending |
| 8% | Reading and verifying blocks of the peer's own store |
| 7% | Verifying received blocks |
| 6% | FUSE replies |
| 5% | Inserting into the cache, which copies and merges slices |

## New memory probably explains the separate machines

The first pinned run on a new virtual machine took 16.8 and 18.3, and the following ones 5.3 to 8.7. The host faults on each page that the guest touches
for the first time. A peer touches 0.9 GiB of heap once, and the disk cache touched another GiB of page cache for each shot.

## Each change by itself

| Change | Setting | Without | With | Kept |
|---|---|---|---|---|
| `O_DIRECT` for the disk cache's large batches | New memory | 17.1, 15.4, 15.6 | 10.8, 11.3, 11.6 | Yes |
| The same | Limited | 7.7, 6.9, 6.9 | 7.6, 7.1, 6.4 | |
| No spinning while a large READ waits | Limited | 12.1 (partly new memory), 7.3, 6.6 | 6.9, 6.4, 6.2 | Yes |
| Hashing a block on one goroutine | Limited | 7.0, 6.7, 6.5 | 6.7, 5.8, 6.3 | Yes |
| The same, on an earlier commit | Limited | 7.7, 6.9, 6.9 | 7.9, 6.6, 6.9 | |
| Raw system calls for large socket transfers, with raw READ replies | Limited | 7.8, 7.8, 7.9 | 7.4, 7.3, 7.3 | The sockets' |
| `SO_RCVLOWAT` within a large frame | Limited | 7.8, 7.8, 7.9 | 7.7, 7.7, 7.4 | No: too little for a second timeout on each read |
| `MADV_HUGEPAGE` for the heap | Limited | 7.7, 6.9, 6.9 | 6.8, 6.3, 7.1 | No: within the noise, and a risk to idle memory |
| Payloads allocated without zeroing | Pinned | 5.8, 5.3, 6.0 | 5.4, 6.3, 5.3 | No |
| A kernel readahead of 256 KiB | Limited | 7.7, 6.9, 6.9 | 6.5, 5.7, 6.1 | No: each fault in a mapping would read twice as much |
| A profile's adjacent ranges merged, and extended to whole blocks | Limited | 7.3, 6.7, 7.1 | 5.8, 5.9, 6.0 | In 26137bb |

The last two rows probably have one cause. A profile lists each READ of 128 KiB as a range, and a range is prefetched as a slice. A block that
arrives as two halves is hashed again by its sender, and copied by its receiver to clone, encode and merge it: 1.1 GB of allocations for one GiB.
With whole files in profiles 0.6 GB remained.

`O_DIRECT` has a price, which was not measured: a block that has left the memory tier is read again from the disk.

## Raw system calls

| | All raw | Sockets not raw | FUSE device not raw |
|---|---|---|---|
| Small shot, p50/p99 in ms | 294/568, 228/308, 212/302 | 277/356, 242/333, 218/323 | 246/326, 225/319, 218/304 |
| Limited crowd | 7.0, 6.7, 6.5 | 7.6, 6.4, 7.3 | 6.8, 6.9, 6.9 |
| CPU µs of a `stat`, 1 ms apart | 97, 87, 97 | | 163, 163, 173; with only the wait raw 93, 90, 100 |

The sockets' stay: they gain in two runs of three, in both workloads. On the FUSE device only the raw `ppoll` gains, so its reads and writes went through Go's scheduler, until [two cores showed a gain](cpu-per-request.md).

## Together

Without pinning or limits, `1b1435e` took 6.1, 6.3 and 6.2 and sent 0.3 of the shot. The present code, with its new scheduler, took 6.3, 6.5 and 6.7 and sent 0.6.

| `pumalo bench large-file`, MB/s | Write | Cold read |
|---|---|---|
| Without these changes | 686, 689, 689, 714 | 900, 1379, 1085, 1359 |
| With them | 685, 719, 694, 681 | 1344, 1349, 1258, 1295 |
| `1b1435e`, on another machine | 731, 707, 669 | 1633, 1662, 1543 |
| With them, on that machine, with raw FUSE calls | 717, 687, 668 | 1143, 1231, 1311 |

## Wrong guesses

- **That spinning after a large READ is useless.** A cold read fell from about 1,450 to 890 MB/s, because its next READ comes at once.
  Only the spin beside a READ that still waits is waste.
- **That `O_DIRECT` or serial hashing had caused that fall.** Neither changed the rate.
- **That buffers and copies were the main cost.** Zeroing was 3% and the garbage collector 2%.

## Not tried

Kernel TLS, which this kernel lacks. AES-GCM with VAES, which Go lacks. A record layer without the copies of `crypto/tls`; all of Go's
copying was 4 to 7%. A smaller heap for the first load on new memory.
