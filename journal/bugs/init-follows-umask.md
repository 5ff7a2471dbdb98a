# Under umask 077, `init` created a configuration directory that the member's user could not read

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestInitIgnoresTheUmaskForTheConfigurationDirectory` in test/operations

The member then did not start. The directories that `init` and `join` create above the configuration, credentials and data now get mode 0755 whatever the umask. Existing ones keep theirs.
