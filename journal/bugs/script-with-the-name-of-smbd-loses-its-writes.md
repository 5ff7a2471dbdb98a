# A script of root's with the name `smbd` lost its writes, although each call succeeded

- **Status:** fixed
- **Rank:** 1
- **Found by:** an independent tester (a model)
- **Test:** `TestGateway/script_with_the_name_of_smbd` in `test/samba`

The mount recognized smbd by a thread's name and a saved user ID of 0. A script has its file's name, as `/etc/init.d/smbd` does. It holds no connection, so it
counted as [an smbd that had lost it](../samba.md#a-dropped-connection): its close succeeded, a changed file kept its old content, and a new one did not appear.
The bytes of the changed file were listed as `killed`. No release had the bug.

The mount now also compares the name of the executable, until it has accepted a process as an smbd. Another binary with the name `smbd` that runs as root still counts as one.
