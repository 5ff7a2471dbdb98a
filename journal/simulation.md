# Simulation: replaying a whole cluster from a seed

## Problem

The faults that matter need several rare events in a row, and a failure that cannot be repeated is hard to explain.
The product is ordinary Go, with goroutines, mutexes, timers and Pebble. `testing/synctest` gives it a fake clock, but
the runtime randomizes scheduling, `select`, map order and `math/rand/v2`.

## Options

| Option | Verdict |
|---|---|
| Write every protocol as a state machine on one thread | Not built: Pebble and the namespace would stay outside it |
| `synctest` on the stock runtime | What the package tests use. The overlay's failing seeds changed from run to run. A goroutine that waits for a mutex stops the clock, and a process can be neither paused nor killed in the middle of a call |
| `GOMAXPROCS=1`, seeded generators, no preemption and no garbage collection | Not built: it still has no pause or kill, and memory would limit a run |
| A scheduler of about 130 lines, added to the runtime with `go build -overlay` | Chosen |

With that scheduler only one simulated goroutine is runnable at a time, and a seeded generator selects the next when it
blocks. The garbage collector can stay on, because it only delays that goroutine. Each goroutine belongs to a process,
so SIGSTOP is "do not select these" and SIGKILL is the same for ever.

The cost is a dependence on one Go release, about twenty textual patches, and a second build of the standard library.

## Replay

| State | Seeds with equal trace hashes at two garbage collection rates |
|---|---|
| Scheduler, generators, timer order, fixed hash keys, `sync.Pool` never emptied | 2 of 8 |
| Also: a pointer hashes to a serial number instead of its address | 10 of 10 |
| Also: channels are ordered by creation. Leases and preemption at mutexes were added meanwhile | 40 of 40 |

A map with pointer keys iterates in an order that depends on heap addresses. The product has few, but every `context`
keeps its children in one, which decides the order of cancellation.

Ten of ten was not proof. Much later one failing seed did not replay. Printing the caller of every random draw in two
runs showed a `select` with the same channel in two cases, where the winner follows from the order of the channels'
addresses. Channels are now ordered by creation. That seed's failure, a retained block that no peer served, could not be
examined. Two of its peers had been corrupted, so the damaged header below is a possible cause.

## Making the faults strong enough

The first version passed 193 of 200 seeds, which said little. Planted bugs and statement coverage showed what it missed.

| Gap | Evidence | Change | Afterwards |
|---|---|---|---|
| A few flipped bits rarely hit a block that is read | Skipped hash check caught in 0 of 20 seeds | A scenario that flips 3,000 bits per file on two peers and reads all history | 11 of 20 |
| Peers leave a deposed leader at once | Caught in 1 of 20 | Partition some peers with it, and pause it past the election | 4 of 20 |
| Power rarely failed everywhere at once | Skipped log sync caught in 0 of 25 | A scenario that does | 1 of 20 |
| Membership changes, relays and reconfirmation never ran | No coverage after 60 seeds | Member replacement, slow writers, lower thresholds | Found the fault in member removal below |

A skipped log sync usually leaves a ring that notices its loss and refuses to vote. That fails the convergence check,
which the planted-bug test does not count.

## Faults found in the product

| Symptom | Cause |
|---|---|
| No leader ever again, after two members were wiped and the other three lost power | A member without state did not answer the poll that the others needed |
| An acknowledged snapshot reported as not found | Its name was looked up in the last known records, and absence there was taken as proof |
| No leader ever again, after a leader's disk was rolled back | Every member adopted as its voting floor that leader's uncommitted entries, which then existed nowhere |
| A read failed in 50 ms although one copy was reachable | The partition had healed 0.6 s earlier, so the holder was in no routing table, and an outdated member denied the block |
| No leader ever again, after a member's removal and a power loss | The removal's commit index was not synced, so the others waited for the removed member |
| A block lost after two holders failed | Inferred from the trace, and reproduced in a unit test: the third copy had a flipped bit in its record header. Reads and the scrub checked only the data, so it counted as good until a restart dropped it |
| No leader after an orderly shutdown, because a member that had recovered from corruption 50 s earlier had no log | I suspected the seal, but it was proved, and rightly did not match an empty log. The header of the member's only log segment, number 21, was damaged and taken for a torn write. The new log began at segment 1, so every later start took it for the obsolete segments before a gap, and deleted it. The member knew of each loss and did not vote before it had caught up, which hid the fault while a leader existed. Such a header now counts as damage, and the log is quarantined. Deleting the file would also work, but would report nothing |
| Archived blocks were readable, but had no whole copy five minutes after their bucket had lost all members | Writes to the bucket went to substitutes. The coordinator skipped it because it had holders, and each substitute withdrew when its blocks were collected, before the grace period after which it would have become a member. The status reply now tells substitutes from members. Repeating the search would not bound the time, because a busy bucket always has some substitute |

## False alarms

- Five of the first eight seeds were "not linearizable". The model refused a rename onto a name that had been deleted
  since it was read. The product allows that, because it overwrites nothing.
- One seed never ended. Pebble retried reading a corrupt table in a loop, and simulated reads took no time, so the timer
  that would have let the member close it never fired. Some reads now take time.
- One seed grew to 24 peers and lost one. The check expected the code for 23 peers, of 16 fragments, but a code of 24 waits
  for a second lost slot by design. The check now also accepts such a code, if every peer has a different, correct fragment.
  That was too loose at first: it took the repair threshold from the product, and ignored whether the cluster had shrunk. It
  passed two planted bugs that the earlier check caught: a threshold of half the parity, and a code of 24 on 23 peers from the
  start. It now has the documented thresholds and the peak peer count, and catches both.
  It was also too strict: after one of 24 peers was replaced, it rejected the 23 fragments that the design keeps. It now reads the
  stored plan, and excuses exactly the slots of removed machines while they are below the threshold. In one scripted run each, it accepted
  one replaced, one removed and two replaced peers of 24, and rejected a threshold that was one too high and a code of 24 on 23 peers.
- 294 of 1,000 seeds ended without a message. A ring member with a full disk had begun to call `os.Exit` instead of
  panicking, which ended the whole simulator. An exit now ends only that node's process, and all 1,000 then passed.

## Two failing seeds

315 seeds passed on b96f2f4, and 254 of 256 on dc9d292. Neither failure lost data or gave a wrong answer.

| Seed | Report | Trace |
|---|---|---|
| 179 | A member never votes again | A wiped member was removed before it had fetched the state. It kept running, joined again as any empty member does, and the simulator then destroyed its machine. [Fixed](bugs/removed-member-joins-again.md) |
| 575 | An archived block is on no reachable peer | All twelve peers started at one instant, and five formed an overlay of their own, which the simulator always permits and a running ring does not. The read failed 1.2 s later, when its peer knew ten of the others. With a probe added, it succeeded after one more second, when it knew all eleven. [Fixed](bugs/archived-block-counts-as-lost-after-start.md) |

## Long runs

Seeds 1-1,000 passed on the product code of commit 7bf4692, in 8 minutes on 24 cores of a shared VM. Together
they cover 32 simulated hours, 1.6 million answered operations, 284,000 saves and 4,740 damaged disks.
Of 1,513 seeds spread over seven later commits, two failed. [One cause](bugs/urgent-archiving-loses-a-race.md) and [the other](bugs/block-stays-unarchived-after-growth.md) are fixed. A seed takes about 13 s of CPU time.

## Planted bugs, and the seeds that report them

| Bug | Seeds that report a broken promise |
|---|---|
| Acknowledging with two copies | 31 of 40 |
| Skipping the sync of a block | 22 of 40 |
| Skipping the sync of the Raft log | 3 of 200; the first is seed 120 |
| Reading from a deposed leader | 4 of 40 |
| Reading under an expired lease | 38 of 40 |
| Keeping a revoked class of names; leasing one that is being changed; keeping a directory's parts when its permissions change | 3 of 3 each, with `busy-directory` |
| Keeping a directory's parts across a failover | 2 of 3, with `busy-directory` |
| Applying a forwarded operation twice; confirming a name that has changed, or across a change of permissions | 2 of 3 each, with `directory-owner` |
| Dropping the changes that were logged during a merge | 3 of 3, with `directory-owner` |
| Voting on a rolled-back disk | 6 of 40 |
| Accepting a seal that was spent | 4 of 5, with `shutdown` |
| Skipping the hash check of whole blocks, at both holder and reader | 9 of 10, with `corrupt-peers` |
| Skipping the check of slices, at both | 8 of 10, with `corrupt-peers` |
| Committing without the in-sync members | 11 of 40 |
| Excluding a standby before its lease has expired | 3 of 40 |
| Granting a lease to an excluded member | 16 of 40 |
| Committing under an expired lock | 9 of 12 |
| Skipping the hash checks of fragments | 6 of 10 |
| Collecting the fragments of a block that awaits restoration | 2 of 10 |
| Not replacing lost fragments | 8 of 10 |
| Waiting for the archive delay after a holder has left | 8 of 10 |
| Taking a block that is newer than the mark for garbage | 5 of 10 |
| Keeping the fragments of collected blocks | 5 of 10 |
| Never asking another source after a neighbor has failed | 4 of 4, with `crowd` |
| Caching past the purge fence | 4 of 4, with `crowd` |

Each of the archive's six bugs runs with one scenario only.
