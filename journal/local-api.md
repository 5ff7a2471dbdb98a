# The local API and the command line

Commands and the Go client are thin: the peer resolves paths, checks the caller's permissions and builds versions. The
alternative, a client that speaks to the cluster itself, would need the machine's key and would start every command
with cold caches and TLS handshakes. All figures here are from a shared 32-core machine at a load average of 60 to 115,
so CPU times say more than wall times.

## Where a transfer spends its time

`go test ./test/endtoend -run - -bench Transfer`, 5 ring members and 8 peers, one run, before any tuning:

| | Client put | Client get | Command put | Command get |
|---|---|---|---|---|
| 4 KiB | 6.7 ms | 2.5 ms | 51 ms | 35 ms |
| 256 MiB | 701 ms | 507 ms | 787 ms | 491 ms |

A small command is almost all process start: `pumalo --version` took 44 ms where `get` took 46 ms, and a trace shows one
connection and one request. Scripts with many files should use `import`, `publish` or the client.

Two changes to large transfers, five alternating runs of 256 MiB each. They affect different processes.

| Change | Measure | Before | After | Kept |
|---|---|---|---|---|
| `get` runs with GOGC 400 | CPU of the command, warm peer | 576-746 ms | 271-408 ms | Yes |
| | Wall time | 361-532 ms | 210-397 ms | |
| | Peak memory | 44-60 MiB | 81-97 MiB | |
| A put stores blocks straight from the received frame | CPU of the peer | 1590-1900 ms | 1550-1860 ms | No |
| | Wall time | 583-785 ms | 646-938 ms | |

Each 1 MiB chunk of a get arrives in a new buffer while little else is live, so the collector ran every few chunks.

The second change was a wrong guess. A profile put 20% of the peer's CPU in the one copy that runs under the upload's
lock, but removing it changed nothing measurable. It is the commit "Store the blocks of a put without copying them".

## Recursive removal

Removing entry by entry costs a commit and a rewritten directory for each. The peer instead drafts up to 4,096 removals
in one transaction, and a directory that is emptied within it is only deleted. On a peer with cold caches, one run each:
100,000 files in one directory took 2.4 s, and 50,000 in 500 directories 2.4 s. Unlinking only the top entry would be
one commit, but would leave the pointers below it live and skip their permission checks.

## Mounting on a user's directory

A peer that runs as root cannot check a path and then mount on it, because the user can replace a component with a
symbolic link in between. It opens the directory once without following links, checks the owner on that descriptor,
mounts on a private directory and binds the result onto the descriptor. Letting the user's process mount and pass
`/dev/fuse` to the peer was not built: the user would then control the credentials in the requests.

## Handles

Upload handles were first numbered from 1. A client reconnects by itself, so after a restart of the peer an old handle
could name another upload of the same client and write into it. They are now random.
