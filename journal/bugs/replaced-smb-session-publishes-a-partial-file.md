# An SMB client that reconnects before smbd has noticed the drop publishes the part of a file that it had written

- **Status:** open
- **Rank:** 2
- **Found by:** the gateway's developer (a model)
- **Test:** `TestGateway/replaced_session` in `test/samba`

A client loses its connection within a save in place, and names its previous session in the next one's setup. The old smbd then closes that session's files while it
still holds its socket. The bytes so far become a version. The earlier version stays in the history, and the client's later calls on that handle fail.
Disconnecting the share with a file open has the same result, as do a logoff and `smbcontrol close-share`.

`pumalo conflicts` lists the replaced version if the close comes from root, or after 1 s without data from the client (`TestGateway/session_that_ends_within_a_save`).
A quicker reconnect is not listed, nor is a new file, which replaces nothing.

The mount [recognizes a drop](../samba.md#a-dropped-connection) by the missing socket. This close has the socket and the user ID of a requested one.
The shipped keepalive ends a silent connection within 35 s, which narrows the interval. A fix needs a Samba module, which knows why a file is closed.
