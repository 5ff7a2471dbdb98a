# An `overwritten` conflict stayed readable after its file was made private

- **Status:** fixed
- **Rank:** 2
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/workflows/chmod_applies_to_an_overwritten_version_in_the_conflicts`

The conflict is a version with a new identity and the old read bits, so nothing led to today's permissions.

It now names its file in an attribute, and a read checks that file like any of its past versions. Loading the parent version instead would fail once that has expired, and needs a fetch where the mount has none.

Cost: the author needs today's permission too, as for the same version in `log`. Conflicts that an earlier release listed are unchanged until they expire.
