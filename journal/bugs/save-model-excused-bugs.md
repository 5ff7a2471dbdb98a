# The model test of saves excused known bugs, and no test had a rename race with a refused `close`

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestModel` and `TestRenameThatRacesWithARefusedClose` in internal/openfile

**How it showed.** The oracle accepted an overwrite after a lock, after a restart and after a removal of the name, an unlock that left mapped writes unsaved, and a truncating save that undid a later
write or append. The race had once caused a panic, which a rewrite removed.

**Cause.** The oracle was written from the manual, with its caveats.

**Fix.** It reports each of those now, and the race has a test. It still accepts what has [no fix](close-precedes-the-outcome.md), and makes one call at a time.

**Cost.** None.
