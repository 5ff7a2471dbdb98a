# Where a file with several names lives

In 0.2.0 a hard link recorded no directory, so each feature guessed. A checkout listed the links below it in a map with one holder
for each file, which a second checkout overwrote at random, and missed those of a directory that moved in. A quota charged nothing for a link or an
unlink, so `ln` and `rm` put 24 MiB under a limit of 4 MiB. Purge counted names in its own walk.

## The record

Only the last option was built. The others were rejected on paper.

| Option | Verdict |
|---|---|
| Refuse links across a boundary with `EXDEV`, as project quotas on XFS do | Breaks `cp -al`, and says nothing about the links that exist when a quota is set |
| List the links of each checkout and quota in the table | Every peer keeps them in memory, and each link rewrites the head, which costs every saving peer a refused commit |
| A ring record for each linked file | It has no past, which purge and the accounting of history need, and a save needs another read |
| Search when a linked file changes | A walk of every checkout for each save |
| **Each version lists its directories, with a count of names in each** | Links, unlinks and renames rewrite the root anyway. It lists identities, so a renamed parent changes nothing |

A file with one name keeps its format. The list takes 17 bytes for each directory, hence a limit of 65,000 names.

Links from before format level 3 stay unrecorded until something has found all of their names:

| Feature | Handles them by |
|---|---|
| Checkouts | The old list, now only a hint that a search of that checkout confirms. Lists from level 2 are rebuilt at the first change of such a file |
| Quotas | The count, which sees every name anyway, and commits the record. A mount records a file's only name before it adds a second |
| Purge | A search of the likely directory, and then of the tree |

A migration of all files was rejected: for a tree from 0.1.0 it is a new version of each.

## One holder

A checkout scans its files before and after its commit, and the second scan considers only earlier checkouts. Scanning inside the
commit's retry loop would starve under other users' checkouts, and checking against all others would make two concurrent ones both lose. A
directory that moves in is scanned in its own transaction, with the nodes as conditions. Beyond 50,000 nodes they are not, and a link that races with the
move can leave a file in two checkouts. Both users are then refused until one gives way.

## Quotas

A file counts once in each subtree that has a name. The ledger groups linked files by their set of directories, and a moved directory
detaches and attaches its groups. Charging only the oldest name was simpler, but lets a write through it fill another quota.

A moved directory is measured by reading up to 10,000 of its files, because the accountant lags by a second. Wrong guess: its history
could be taken from the accountant as it is. The model test found a refusal for history that was in the destination already, through a link.

The record of a quota may be off by a quarter of what remains, so a single save could overshoot by that much, or be refused although it fit. A peer now
asks the accountant when a change needs over half of what remains. A link takes no time, so two workstations in turn also overshot within one report
interval. A commit of over a 64th of what remains now waits for its report, and for the new record if one is due. Other saves send nothing more than before.

| A restore, which shares its blocks with history | Verdict |
|---|---|
| Exempt it at admission | The count still has it twice, which blocks saves for two days |
| Revive the deleted identity | The count would be right by itself, but kernels and open files assume that a deleted identity never returns |
| Deduplicate all history by content | The accountant would keep an entry for each retained version |
| **The restored version names its origin** | The ledger keeps an entry only for each restored content |

`TestQuotasAgreeWithAModelOfLinksAndRestores` checks each refusal and each total to the byte, and `TestRefusalsAgreeWithAModelOfPaths` takes the cluster
through all three format levels.
