# `du` lists a file's bytes under the user who last changed its attributes or name

- **Status:** open
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/workflows/usage_stays_with_the_author_after_a_chmod`

After root's `chmod -R`, all current bytes are root's in the table of users. The totals of directories, and so all quotas, are right.

A version has one author, and a change of attributes is a version. The one that wrote the content has often expired, so a count cannot [walk back to it](overwrite-is-listed-to-the-wrong-author.md).

An attempt let such a version keep its predecessor's author. The test passed, but the Go client's `Rename` then silently replaced a file that a colleague had moved or linked in, in two cases of
`TestRenameRefusesATargetThatWasSavedSinceItsRead`, and `log` no longer says who changed a mode. It was dropped. A fix needs a second author in the root block, and so a new format level.
