# `go build` can fail if several workstations share one `GOCACHE` on the mount

- **Status:** no fix exists
- **Rank:** 3
- **Found by:** an independent tester (a model)
- **Test:** `TestKnownLimitsOfSaves/two_writers_of_one_cache_entry` in test/posix

**How it shows.** Three workstations built one program with an empty shared cache. All three failed with `cannot find package`, and nine saves were listed as stale.

**Why no fix exists.** Go writes a cache entry in place and without a lock, and passes on the error of its `close`. Two workstations that write one entry are two saves from one base, of which exactly one may succeed.
Accepting a stale save with equal bytes would not help, because index entries contain a time; it would also hide a lost update of a counter. Go's source says that machines must not share a cache directory. Give each workstation its own.
