# Pages of the manual contradicted each other

- **Status:** fixed
- **Rank:** 3
- **Found by:** an independent tester (a model), by reading
- **Test:** none; only the manual changed

| Subject | Resolution |
|---|---|
| Whether a read by version ID checks directories | It does. The administrator's page was mistaken |
| Who publishes uncommitted writes | The product now lets only the writer, except for [mapped writes](mapped-writes-have-no-author.md) |
| A failed save leaves the old file | vim no longer leaves it empty. [A close before the failure](close-precedes-the-outcome.md) is a known issue |
| `command > file` is one version | For an existing file. A new one is committed empty first, and the table now says so |
| A pinned mount after an orderly stop | It returns. The help text was mistaken |
| `export --at` and `mount` without a majority | Only for a past commit. The help texts were too broad |
| Who may connect to the socket | Everyone for root's peer, and otherwise its user and root |
| Appends are "never refused", and renames work at a quota | Appends are never stale, and renames inside the directory work |
