# A reload is refused while a new file that was never saved has changed attributes

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** none

**How it shows.** A program opens a new name with `O_CREAT|O_TRUNC`, writes, calls `fchmod` and keeps the descriptor. `pumalo peer reload` fails after `timeout`, and names the file.
Nothing is lost, and a reload works once the program has synced or closed it.

**Cause.** The pending edits of a deferred create have no encoding in the journal.
