# A new file lost its mode if another workstation created its name, and its content if one removed its directory

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestCallsOnANewFileSurviveAnotherCreateOfItsName`, `TestNewFileSurvivesTheRemovalOfItsDirectory` in test/posix

A file that is created with `O_TRUNC` has no committed name before its first save, so others found the name unused and the directory empty. The descriptor now adopts the other file with its own attribute changes, and a removed directory is recreated from its last version. Committing the file empty first would have published the creates of killed writers. See [deferred creates](../deferred-creates.md).

No cost was measured.
