# `import` and `export` counted the bytes of unchanged files as written

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestScenarios/transfer_permissions/only_written_files_count_their_bytes`

A resumed transfer printed "0 written (4.2 GiB)". The client counted every byte that passed through the socket, and a comparison passes all of them.

The peer now reports the bytes of the files that a batch has written, and an export adds a file's bytes once it is in place. The progress line still shows all bytes that are read. No cost.
