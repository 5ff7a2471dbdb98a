# Some tests check less than the manual promises, and the upgrade and long tests do not run by default

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** none; it concerns the tests

No attempt was made at these yet:

- The fault test allows two holders of a lock from 15 s on, and any impaired ring member excuses that. Its default run expires no lock, and has no `chown`, import or export.
- It excuses `ESTALE` from an `unlink` also if the client never used the name, or saved it last itself. An independent tester (a model) found that this hides no lost data.
- Under faults, the save model's oracle lets one conflict without content list its workstation's earlier writes of that path. The model never runs the unlock of a process with several threads, and its first 100 seeds do not expose an idle opener that claims mapped writes. Seed 128 reported as lost the unsaved writes to an empty file that another local user then truncated, which a local disk discards too.
- The in-sync model omits the standby's own witness, and the restart model has no membership change.
- The upgrade tests need an earlier program, and the long runs a flag. Linux 6.1 is not in CI.
- The last long fault run and the last 1,000 simulation seeds predate most of the present code.
