# Removing a file whose blocks are lost

## Problem

The manual said to delete the files that `fsck` reports, but every operation on a name first loads its root block. With that lost,
`rm`, `mv`, `restore`, `purge` and the listing of its directory all failed, and garbage collection with them, for good.

## Options

| Option | Why not, or why |
|---|---|
| `accept-loss` replaces each lost root | Every other path would work unchanged. But that command also ends the wait for workstations that are only switched off, and must delete nothing |
| Take the attributes of an earlier version | There may be none, and the lost version may have been the one that closed the file |
| A directory entry leads to a placeholder | Chosen. It exists only in memory, `PutRoot` refuses it, and its content refers to a block that cannot exist, so code that overlooks it fails instead of reading an empty file |

Those alternatives were reasoned about, not built.

The link count is lost with the root, so removing one name deletes the identity, and its other names lead to placeholders too.

## When a block counts as lost

At first the denial of a continuous holder was enough. That gave a wrong answer: stop a bucket's three members, save a block, which goes
to three substitutes, stop those and the writer, and restart the members. They form a closed set of last members, become continuous, and
deny a block that three disks have. `TestBlockOnAbsentSubstitutesIsUnavailable` got "not found" in 8 of 8 runs, and in 8 of 8 more in which
the members were only cut off during the save. Continuity tracks where the membership went, and a substitute is no member.

| Option | Why not, or why |
|---|---|
| Members stay unverified after a common absence, until every peer has been seen | A member cannot always detect that absence. A stall of 1 s, or a writer with stale locations, also sends all three copies to substitutes |
| The overlay roots remember the substitutes | In that test they can stop too |
| The writer records the substitutes in the ring before the save is acknowledged | Exact for each bucket, and so the most available. But it adds a commit to saves in an outage, needs a protocol to delete the records, and misses the blocks of earlier releases |
| Each peer remembers the peers that it has seen | A substitute may have enrolled while the members were off |
| Allow two absent peers, since a block has three copies | Wrong once a substitute has lost its disk. The test covers that |
| Every enrolled peer must answer the search | Chosen (`fetch/absence.go`). It does not depend on how the block got to its peer, and changes no save |

Only the last was built. `accept-loss` marks the absent peers in the ring, so that the decision survives restarts and reaches new peers. A peer deletes
its own mark, because a workstation that was only off would otherwise be exempt forever.

The costs: with one workstation off, a mistyped version ID is unavailable instead of nonexistent, and removing a lost file needs `accept-loss`. Each peer
replies to each search, and reads one ring record a minute. A marked peer that returns from a partition stays exempt for up to that minute. Scans keep the old
rule, because `fsck` must list the affected files before anyone decides to accept their loss.

That left `fsck` calling a block on absent substitutes `missing_block`, and advising to restore another version. It still lists the file, but as
`unavailable_block`. After a walk that missed a block, one search finds the absent peers. If there are none, the missed blocks are sought again,
because a peer may have returned meanwhile. A healthy cluster pays nothing. Asking `FindLost` was not built: it fails a whole batch for one
block, and a copy in the writer's cache would hide that the substitutes are absent.

A read does not wait out its timeout if every located holder answers and a complete member denies the block. By reading, that is why reads in a partition can fail as unavailable within a second.
It stays: a change that follows an outdated hint reads collected blocks, and would otherwise wait 8 s whenever a workstation is off.

## The entries of a lost directory

Nothing names them any more, and their own roots may be lost as well, so the recorded parents cannot find them. The removal writes the
record `orphans/IDENTITY`. The next `fsck` or collection then compares the names of the whole tree with the ring's identities, which
is too slow for the `rmdir` itself, and is skipped while another directory is unlistable.

## Speed

A peer multicasts at most ten searches a second, so a lost root that is sought alone costs 0.1 s. `fsck` found the lost roots in batches, and then sought each
again for its directory entry: about 100 s for 1,000 files, which was first blamed on `rm -r`. It now remembers them. `pumalo rm -r` searches in batches.
`rm -r` on a mount profits from its listing for `lossLifetime`, and then removes ten lost files a second.

With 64 concurrent `rm -r` on three peers, 45 of 174 checks failed. Each read queued for a search of its own, and three more once it had stalled for a second, so
the later ones reached the 8 s read timeout and ended as unavailable instead of lost. The reads that wait for the limit now share the next multicast. Of 300 concurrent reads
on a fake clock, 201 failed after 98 searches and 8.3 s; now none does, after 13 searches and 0.3 s. The 64 removals then passed 172 of 172 checks.
A higher limit would only have moved the threshold, at a cost to every peer.

## A lost block that several files share

`fsck` reported each block once, with the first version in which its walk met it. Copies of the file went unreported, and so could
a current version whose predecessor had the same block. A test that passed or failed by the order of the walk showed it.

| Option | Why not, or why |
|---|---|
| Remove the duplicate filter of the report | The walk itself skips a subtree that it has visited |
| Walk every version in full | A healthy cluster would pay versions times blocks |
| Walk again only after a loss, and cache each subtree's result | Chosen. It reports one problem for each version |

The first two were reasoned about, not built. One problem for each version lets a long history fill the list of 200, so current versions have their own limit.

## A placeholder for a file that is being created

`TestRandomFaults` left two files without a name in 260,000 operations. Each had been removed or replaced within milliseconds of its create. A change that
builds on an uncommitted directory version can see an entry before its identity has a pointer. That used to be an error and a retry, and had become a placeholder,
whose deletion is no swap. So nothing conflicted with the create. Such a deletion is now a condition of the transaction.
