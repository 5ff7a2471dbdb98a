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

## False alarms

- Five of the first eight seeds were "not linearizable". The model refused a rename onto a name that had been deleted
  since it was read. The product allows that, because it overwrites nothing.
- One seed never ended. Pebble retried reading a corrupt table in a loop, and simulated reads took no time, so the timer
  that would have let the member close it never fired. Some reads now take time.
- 294 of 1,000 seeds ended without a message. A ring member with a full disk had begun to call `os.Exit` instead of
  panicking, which ended the whole simulator. An exit now ends only that node's process, and all 1,000 then passed.
