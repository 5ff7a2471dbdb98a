# Some tests check less than the manual promises, and the upgrade and long tests do not run by default

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** none; it concerns the tests

No attempt was made at these yet:

- The fault test allows two holders of a lock from 15 s on, and any impaired ring member excuses that. Its default run expires no lock, and has no `chown`, import or export.
- It excuses `ESTALE` from an `unlink` also if the client never used the name, or saved it last itself. An independent tester (a model) found that this hides no lost data.
- The save model's oracle excuses an overwrite by any handle that once wrote through a mapping, and under faults lets one conflict without content list all writes of its path. It never runs the unlock of a process with several threads.
- The in-sync model omits the standby's own witness, and the restart model has no membership change.
- The upgrade tests need an earlier program, and the long runs a flag. Linux 6.1 is not in CI.
- The last long fault run and the last 1,000 simulation seeds predate most of the present code.
