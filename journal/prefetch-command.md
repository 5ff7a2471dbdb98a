# The prefetch command

`pumalo warm` walked in the client: a listing for each directory and a request for each file, 16 at a time. So 20,000 small files
took 20,000 requests and as many flushes of the disk cache, and nothing knew the total before the cache overflowed. `prefetch` walks
in the peer, lists the blocks, compares them with the capacity, and then loads them in four concurrent batches of 128.

| Option | Decision |
|---|---|
| Reuse the walk of `export` | No. It is depth-first with eight siblings ahead, so nested small directories cost a round trip each. It also reports an empty private directory as readable, which `skipped_count` would reveal. The new walk goes level by level, and a batch of 512 entries spans directories |
| Load while walking | No. The refusal must precede the eviction of the running task's files. A file of up to 16 KiB is in its root, so the walk loads those anyway, and does so through `Warm` for its low priority |
| Walk everything for an exact refusal | Only for a second past the capacity; then the error says "at least". `prefetch /` would otherwise read every root of the studio |
| Compare the files' sizes with `disk_cache` | No. That refuses sparse files, copies, and everything on a peer that stores the blocks. The listed blocks count, against the limits that eviction applies |
| Count fetched bytes in the fetcher alone | It cannot tell which roots the caller may read. The count is therefore of readable content, without roots and tree nodes |
| Trust one pass | No. The disk tier evicts its oldest segment, which can hold blocks that the pass has found there. Passes repeat for the missing blocks, up to three times the work |
| Keep `warm` as it was | It is an alias, and so refuses too. The peer still answers the request of older Go clients |

Four batches are 128 MiB, twice the disk tier's queue, so `Warm` now waits for the queue whenever it is half full.

`pumalo tasks` reads a command from `/proc` when the task starts. A later read would show what the process has since executed, or
another process with its ID, and a field in the request would need a second version of the task socket's protocol.

## Replies that confirmed a guess

A user saved a guess of another's private file on a second machine, and prefetched it where the owner had read the file.
`fetched_bytes` was 0 for an exact guess. `TestPrefetchDoesNotConfirmAGuess` compares all replies for an exact and a wrong one.

| Option | Decision |
|---|---|
| Document it | The first answer, and no fix |
| Remove `fetched_bytes`, or make it equal `byte_count` | No. Scripts use it, and a repeated prefetch should report 0 |
| Omit a block that the same user has prefetched, if it has stayed cached since | Not built. Eviction depends on other users: a block that the owner read earlier leaves earlier, and the owner's hits renew it. Prefetching the guess, nearly a cache of other files, and the guess again would confirm it |
| Omit a block that is in the same user's latest prefetches, up to `disk_cache`, whatever the cache holds | Chosen. The cache is no input. It is an estimate: too high after a restart or the user's own plain read, and too low after an eviction by other reads. Root and the peer's own user get the measured figure |

Progress had the same leak twice. A second pass raised the remaining bytes, and a cached batch completed first. An ordinary user now
gets the first pass alone, in the listed order. The refusal counts listed blocks, cached or not. Blocks in the store still count as
local, since their hashes decide where they are stored.

The other replies, for a local user who imports an exact and a wrong guess of 1,000,000 bytes on three peers:

| Reply | Finding | Decision |
|---|---|---|
| `import`, `du` | Equal counts. Quotas use the same sizes | None |
| `fsck`, `gc`, `top`, `tasks` | For administrators, or the caller's own | None |
| Metrics and profiles on the default 127.0.0.1:7411 | Open to every local user, with exact counts of fetched and rebuilt bytes | The peer finds the client's user in `/proc/net/tcp`, and refuses login accounts. A Unix socket or a token would break every local collector, and rounding cannot cover every counter |
| `used_bytes` of `status`; `df` | Grew by 2,046 bytes against 3,002,046; by 0 KiB against 976 | Whole GiB for ordinary users. That raises the cost and is no proof: on an idle cluster, a user can write up to a step first. Withholding the figures would close it, but programs check free space before they save |
| The version ID of an unreadable file in a searchable directory | A hash without a salt, as the manual says | Open. Hiding it in `stat` is not enough, since inode numbers under `.pumalo` and the error of a read by version ID confirm it too. It needs a salt in the root, and so a new format level |
