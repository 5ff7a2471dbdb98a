# An unlock does not save a file that a worker thread or a goroutine wrote, so the next holder's `open` fails until it is closed or synced

- **Status:** open
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_threads/unlock_saves_the_write_of_a_worker`

The process locks `counter.lock`, a worker writes `counter`, and the process unlocks and keeps that descriptor open. The next holder on another workstation waits 10 s in its `open`, and gets `EAGAIN`. Close or sync the file.
Three cases are fixed: [one thread or the main thread](lock-ends-before-guarded-writes.md), [a close soon after the unlock](next-holder-overtakes-a-close-after-the-unlock.md), and [the old read](next-holder-reads-a-file-with-unsaved-writes.md).

| Attempt | Result |
|---|---|
| [Save every file that was written under the lock](lock-ends-before-guarded-writes.md) | Torn versions: another thread was halfway through an unrelated file |
| Save the releasing thread's writes at once, and wait to see whether the others' files stay unused for 1 s | An independent tester (a model) got torn versions from a Python pool, from a worker that waited for the releaser's mutex, and in 3 to 12 of 100 runs of a Go program. Undone; the other cases of `TestScenarios/lock_threads` guard against it |
| [Keep the lock from other workstations until the file is saved](next-holder-overtakes-a-close-after-the-unlock.md) | Kept. It cannot help if no save follows |
| [Make the next holder's `open` wait or fail](next-holder-reads-a-file-with-unsaved-writes.md) | Kept. The old read has become an error |

**No fix makes both programs succeed.** Take two programs that make the same calls from the same threads: lock, a worker's write to another file, unlock. In the first the write is complete, and no call follows. In the second it is half of an unrelated
update, and the worker goes on only after another workstation has had the lock. The peer must pass the lock on at some time, or both programs deadlock, which they do not on a local disk. Until then it has received the same requests
from both. If it publishes the write, the second program's next holder reads half an update, which stays the current version after a kill. If it does not, the first program's next holder cannot read its value.
The first program is the open test, and the second is `next_holder_gets_the_lock_and_no_unfinished_file_of_a_worker`. A whole version outranks the other.

The old version is still seen, with no error, by `stat`, by a descriptor that is open already, by a reader without the lock, and by a peer of release 0.3.0 or earlier. So is the absence of a [new file](../../docs/posix.md#new-files).
The same holds for a descriptor whose unsaved writes came through a mapping, began before the lock, or go on after it: until its save, it cannot be told from a render's output.
Two tasks of one process that each rewrite the file, unlock and then close can also still overtake each other.
