# Open files that a full cluster had refused made every write on their workstation fail, also after space was freed

- **Status:** fixed
- **Rank:** 2
- **Found by:** a developer (a model), while fixing a related bug
- **Test:** `TestFilesThatAFullClusterRefusedFailNoOtherWrite` in internal/version

An upload that has got `ENOSPC` accepts nothing more, so its file cannot be saved. Its buffers stayed in memory until the file was closed. Once they added up to 128 MiB, each write to any file failed with their error.

Above that limit such a file now drops its buffers. Its calls get `ENOSPC`, as its `close` would have.
Buffers that fail for a passing reason, such as too few reachable peers, are still kept and retried. Writes fail while 128 MiB of those wait, because the memory limit allows no more.

Cost: until it is closed, a file whose buffers were dropped cannot be read on that mount.
