# The history of a path, and the meaning of "90m"

## Following a path

The ring keeps history per identity, but applications save by rename, so one path has many identities.

| Option | Why not |
|---|---|
| Follow each root's `Parent` and `Replaced` | Blender renames the old file away first, so nothing is replaced. A deletion breaks the chain too |
| Record names in the ring | The ring's traffic and memory would depend on names |
| Bisect the directory's history | Whether a name exists is not monotonic, so bisection skips versions |

`log` therefore reads the retained versions of each directory on the path, 256 per request, and the file's versions
within each interval in which the path named it. That is exact, and its cost follows the number of changes to those
directories. It streams, so the newest versions appear first. It has not been timed on a directory with a long history.

A strict path would lose every file's history when a shot is renamed. Where a name is unused, the walk continues in
the directory that has the name now. The caller must have been able to search that directory's ancestors at the time;
otherwise moving a directory out of a private one would disclose what it once contained.

## A duration ago

A workstation's clock may be a day wrong, so a duration counts from the ring's clock. The first version took the time
of the last known commit for that clock. That was a wrong guess: ticks advance the clock but not the commit time, so on
a cluster that had been idle for an hour, `90m` would have meant 150 minutes. `Ring.GetClock` now returns the ticking
clock. It stops without a majority, and only then is the workstation's clock used.
