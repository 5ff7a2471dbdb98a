# The next holder of a lock reads an old file if a worker thread or a goroutine wrote it, and has not closed or synced it 2 s after the unlock

- **Status:** open
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/lock_threads/unlock_saves_the_write_of_a_worker`

The process locks `counter.lock`, a worker writes `counter`, and the process unlocks and keeps that descriptor open. The next holder on another workstation reads the old value, and the later of the two saves gets `ESTALE`.
Close or sync the file. Two cases are fixed: [one thread or the main thread](lock-ends-before-guarded-writes.md), and [a close soon after the unlock](next-holder-overtakes-a-close-after-the-unlock.md).

| Attempt | Result |
|---|---|
| [Save every file that was written under the lock](lock-ends-before-guarded-writes.md) | Torn versions: another thread was halfway through an unrelated file |
| Save the releasing thread's writes at once, and wait to see whether the others' files stay unused for 1 s | An independent tester (a model) got torn versions from a Python pool, from a worker that waited for the releaser's mutex, and in 3 to 12 of 100 runs of a Go program. Undone; the other cases of `TestScenarios/lock_threads` guard against it |
| [Keep the lock from other workstations until the file is saved](next-holder-overtakes-a-close-after-the-unlock.md) | Kept. It cannot help if no save follows |

**No fix makes both programs succeed.** Take two programs that make the same calls from the same threads: lock, a worker's write to another file, unlock. In the first the write is complete, and no call follows. In the second it is half of an unrelated
update, and the worker goes on only after another workstation has had the lock. The peer must pass the lock on at some time, or both programs deadlock, which they do not on a local disk. Until then it has received the same requests
from both. If it publishes the write, the second program's next holder reads half an update, which stays the current version after a kill. If it does not, the first program's next holder reads the old value.
Showing the unsaved bytes to the next holder alone is the first outcome again. The first program is the open test, and the second is `next_holder_gets_the_lock_and_no_unfinished_file_of_a_worker`. A whole version outranks the other.

The same holds for a descriptor whose unsaved writes began before the lock, or go on after it: until its save, it cannot be told from a render's output.

An independent tester (a model) checked this, and named a third outcome: pass the lock on with the identities of the unsaved files, and fail the next holder's open of those. That would turn the old read into an error, also for the second program,
which is right today. It needs a new field in the lock table, and was not built. Two tasks of one process that each rewrite the file, unlock and then close can also still overtake each other.
