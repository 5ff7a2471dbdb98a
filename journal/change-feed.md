# The change feed

## Problem

History was keyed by identity, and a save changes no directory. So `diff` read the pointer of every name below its path: 8 s for one change among
400,000 files. Nothing could tell a render manager of a publish, and `restore` of a directory also removed later work.

The hard part is the filter. The ring knows no paths. At 30,000 commits a second, 500 followers that each get every row draw over 1 GB/s, and would
each fetch 60,000 roots a second only to learn that a commit was elsewhere.

## Options

Only the chosen ones were built, so the others have estimates.

| Question | Option | Verdict |
|---|---|---|
| Filter | Members match the watched identities | A follower of a show must first list a million files |
| | The committer lists each file's ancestors | Unsound: it knows them only from hints, and does not notice that one has moved |
| | Peers relay one stream | Each peer still gets and classifies every row, and a relay is one more thing to fail |
| | The committer lists each swapped identity's own directory, and members match those | Chosen. That directory is in the swapped root, so it is exact. A follower lists only directories, and skips the leaves by their link count |
| Row | One database key for each commit | As many insertions again as the history has |
| | Chunks, with both versions of each swap | 80 bytes a swap, which doubles a member's disk |
| | Chunks of identities, and the newest 16 MiB in memory with versions | Chosen. Only a reader that is behind pays for the join with the history |
| Author of a removal | A block for each commit | One more block on the path of a directory's batch, and one more kind for collection and purge |
| | In the directory's root, if it differs from the root's own author | Chosen. It is empty unless a batch has removals by several users |
| Message | In each root of the publish | 90,000 copies |
| | In the first root | Chosen. A purge of that one file also erases the message |
| Cursor within a commit | The number of the change | Counting visible changes breaks after a `chmod`, and counting all discloses the hidden ones |
| | The path of the change | Chosen |
| Today's permissions | The leased read that other history uses | Each follower would hold a lease on the busy directory, which every create must revoke |
| | At the newest index of the page, from directories that the rows keep current | Chosen |
| `diff` | Choose between the feed and the walk | Needs an estimate of both. A small directory over a busy day is faster by walking |
| | Walk, and start to prune when the feed's answer arrives | Chosen |

Two rules keep the filter gapless. A member adds the directories of each matching row to the filter for the rest of the page, so a `mkdir` and a save in it can share one.
When a directory with subdirectories moves in, the peer drops the rest of the page, and takes every row until it has listed the subtree again.

For a user other than root, `diff` still visits every directory, without listing the unchanged leaves. It must name each one that the user cannot list. Naming only
those with changes would disclose the activity in them.

The feed starts at the first log entry with a flag, which a leader sets at format level 4. So no member's state depends on when it learned the level.

## Results

One machine with 32 cores, at a load average of 120 to 300 from other work, with data in memory. Times are of the whole command.

A million files in 10,500 directories, ten changes, six peers. The first figure is from a peer that had not read the tree, or only by the other commands:

| Command | Root, s | Another user, s |
|---|---|---|
| `diff` | 0.09, 0.06, 0.04 | 0.89, 0.33, 0.31 |
| `changes` | 0.03, 0.03, 0.02 | 0.08, 0.07, 0.06 |
| `log -n 10` of the top | 0.31, 0.13, 0.14 | 0.25, 0.22, 0.15 |

| | Once each |
|---|---|
| From a commit's start at the leader to the line of `changes --follow`, 60 publishes | 6 ms at the median, 26 ms at most, with polls at least 25 ms apart (now 40) |
| `changes` of a publish of 20,000 files | 0.7 s; 0.9 s for another user |
| `revert` of that publish, which took 1.6 s; of one of five files | 1.2 s; 0.07 s |

`pumalo bench ring --phases commits --identities 50000 --witnesses 3 [--followers 500]`, in alternation with the same build whose leader never starts the feed.
Each follower has its own connections, and together they receive an eighth of the commits. They run in the process of the load generator:

| | No feed | Rows | Rows and 500 followers |
|---|---|---|---|
| Thousand commits a second, 4 s | 93, 82, 89, 101 | 86, 86, 92, 96 | 62, 62, 74, 75 |
| The same for 6 s, with the followers connected beforehand | 77, 60, 67 | 54, 66, 67 | 56, 44, 47 |
| CPU of the busiest member for a commit in those, µs | 12.8, 14.3, 14.3 | 16.1, 13.5, 14.5 | 15.2, 18.0, 16.4 |
| With `--rate 30000`: thousand commits a second | 29 in all four | 29 in all four | 29 in all four |
| The same: median and p99 from the commit's start to a follower, ms | | | 27-34 and 57-126 |

The rows cost less than the noise. **The followers miss the aim of 10%:** at saturation the rate falls by about a quarter. That overstates the ring's share, because
their clients compete with the load generator and the members for the same overloaded cores. It has not been measured on separate machines.

Four changes were measured only together, and their gain is within the noise: rows in an arena, a filter key in each row, no exclusive lock for a busy follower's scan, and polls
40 ms apart instead of 25. Before them, the followers cost 22, 33 and 31% of the rate with rows, and after them 28, 28, 20 and 22%.

## Wrong guesses

- That a member of the last release would refuse the new method for good. Its error counts as temporary, so `log` of a directory waited 30 s and failed during a
  rolling upgrade. Only a run beside the released binary showed it. A client now asks only once a member's header has reported the feed.
- That every commit at a directory's path belongs in its log. The commit that renamed the directory away got a row with a version that the path no longer had.
- That a name which changes between file and directory gives `revert` two consecutive pairs. The directory's entries come between them. The test with random commits found that.

## Independent test

An independent tester (a model) followed 350 publishes, a third of them into directories just moved into the path, through a leader's kill, a pause of each member, a lost majority and a kill of
the follower's peer. The 1,403 events equaled a later listing, and the guide's program, restarted every 4 s, saw each publish once. A restore of the ring ended the follower with exit code 5.
Six users' 2,640 events in one directory, with 17 shared commits, had the right authors and messages. No private name or message showed around moves, links and `chmod`. `revert` lost none of 25 racing saves.
It found [one fault, beside an earlier peer](bugs/earlier-peer-drops-a-message.md).

## What remains

- A follower of `/`, or of more than 32,768 directories, gets every row. A member that knew the parents of directories could filter by subtree.
- `log` of a directory reads the feed back to the directory's creation, in growing ranges. On a busy ring that is slow without `-n`.
- A commit whose new root is lost stops a reader with an error that names it. It must be passed by `--since`.
