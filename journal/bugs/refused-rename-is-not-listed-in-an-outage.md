# A stale save by rename was refused and never listed, if its peer could not store three copies at that moment

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model), in a recorded history
- **Test:** `TestScenarios/stale_names/rename_refused_with_two_peers_is_listed`

The application deleted its temporary file after `ESTALE`, and `conflicts` stayed empty. `keepRefusedFile` tried once to list the file, and ignored a failure.

It now puts the content into the spool, as a refused `close` does, from which it is listed once the cluster answers. If it cannot even look up the temporary file, the rename gets `EIO`. Cost: none outside an outage.
