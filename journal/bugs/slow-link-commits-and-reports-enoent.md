# A slow `link` was committed but failed with `ENOENT`, if another local process removed the new name at once

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), in a run of test/robustness with `-duration 15m`
- **Test:** `TestScenarios/waiting_changes/slow_link_reports_its_commit_after_an_unlink_of_the_new_name`

The kernel repeats the system call of a slow change, and its second lookup of the source got the link count from before the link. The `unlink` lowered that count to zero,
and the kernel then failed the repeated `link` by itself. With a starved caller it showed in 8 of 8 rounds, and in none with the fix.

That lookup now counts the pending link. Its attributes have no timeout, so the next `stat` gets the real count. No cost.
