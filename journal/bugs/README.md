# Bugs

One file for each bug: who found it, how it showed, its cause, the fix with its cost, and its test.
Rank 1 loses confirmed data or gains privilege. Rank 2 is a wrong answer, a silent overwrite or a leak. Rank 3 is any other broken promise.

## Open

| Rank | Bug |
|---|---|
| 1 | [A kill loses the only unsynced commit of an exclusive SQLite connection with `journal_mode=MEMORY` or `OFF`](sqlite-commit-without-a-journal-is-lost.md) |
| 2 | [A bind mount of one file can show a size and time that are a second old](bind-mounted-file-is-outdated.md) |
| 2 | [A reader that opened a file before it began to grow can read zeros in place of an append, if it is preempted within that read](early-reader-can-copy-a-padded-page.md) |
| 2 | [A local reader can miss or repeat lines of a log that two workstations append to, if it opened that first and the local writer set `O_APPEND` after its open](follower-misreads-cached-appends.md) |
| 2 | [`fstat` can give a smaller size than the preceding `stat`, beside a local writer that set `O_APPEND` after its open](fstat-lags-behind-stat-beside-a-cached-appender.md) |
| 2 | [A kill within a transaction can tear the database of an exclusive SQLite connection that has no journal file and no syncs](kill-tears-a-database-without-a-journal.md) |
| 2 | [Before Linux 6.15, a killed process's writes to a mapping can be published by a peer in a container, or before 6.6 by one that is not root](killed-mapper-on-older-kernels.md) |
| 2 | [Without a ring majority, a member that lacks the last commits lists the snapshots as they were, and resolves a reused name to its earlier tree](lagging-minority-resolves-an-old-snapshot.md) |
| 2 | [`link` can get `ENOENT` for a source that exists, while a local `unlink` removes the file's only other name](link-misses-a-name-beside-an-unlink.md) |
| 2 | [A local process that writes through a mapping can undo another's `pwrite` to the same page](mapping-undoes-a-write-to-its-page.md) |
| 2 | [`stat` can get `ESTALE` below a directory that several workstations keep moving between parents, beside local renames](moving-directory-gives-estale.md) |
| 2 | [Just after a `chmod` on another workstation has opened a directory that other programs are walking, a call can still get `EACCES`](opened-directory-briefly-refuses.md) |
| 2 | [A save through a mapping that a quota refuses is listed without its bytes, from the eighth in a row or if the directory is above its limit](quota-drops-a-looping-mappers-bytes.md) |
| 2 | [A purged small file can return to three disks, if an absent workstation was renaming it](refused-rename-stores-purged-content.md) |
| 2 | [A stale save through `/dev/fd` succeeds if the same thread has just looked up another hard link of the file](reopen-takes-the-name-of-its-threads-lookup.md) |
| 2 | [A repeated `publish` adds files to a directory that its source has closed since, and leaves it open](repeated-publish-leaves-a-directory-open.md) |
| 2 | [An SMB client that reconnects before smbd has noticed the drop publishes the part of a file that it had written](replaced-smb-session-publishes-a-partial-file.md) |
| 2 | [A workstation that missed a ring restore can use old members that run again, until it reaches most other peers on the new ring](restore-is-unknown-to-most-peers.md) |
| 2 | [`rsync` over a colleague's scene file is not listed](rsync-over-a-scene-is-unlisted.md) |
| 2 | [While all always-on peers are slow, a save is acknowledged without a copy on any of them](slow-always-on-peers-are-skipped.md) |
| 2 | [Some stale saves succeed and are only listed, because a correct program makes the same calls](uncertain-stale-save-is-not-refused.md) |
| 2 | [An unlock does not save a file that a worker thread or a goroutine wrote, so the next holder's `open` fails until it is closed or synced](unlock-by-threads-saves-no-other-file.md) |
| 2 | [A member with a restore that was never used replaces the working ring, if it starts while no member of that ring answers](unused-restore-that-starts-first-replaces-the-ring.md) |
| 2 | [An ordinary user's mount point can be a writable local directory for milliseconds of a start](user-mount-point-is-briefly-writable.md) |
| 2 | [A known version ID opens a file in a private directory, if 0.1.0 gave the file its name](version-id-of-a-first-release-file-skips-directories.md) |
| 2 | [A mapping or `sendfile` of a descriptor that can write, or has locked before, can mix two versions after another local process's lock](writable-mapping-mixes-versions.md) |
| 3 | [On more than 93 peers, archived files very likely survive the failure of 30% of them, but not certainly](archive-survival-is-a-probability.md) |
| 3 | [After minutes at 150,000 commits a second, five times the studio's peak, the slowest 1% take half a second](sustained-commits-stall.md) |
| 3 | [The archive does not yield to saves](archive-does-not-yield-to-saves.md) |
| 3 | [After a holder fails, both survivors send the fragments of the same new blocks](both-survivors-archive-the-same-blocks.md) |
| 3 | [On Linux 6.1, a reader's `close` waits for a local process whose `write` or `fsync` of that file waits for the cluster](close-waits-for-a-sync-on-older-kernels.md) |
| 3 | [A peer that is cut off for a whole retention period loses its open and pinned old versions](cut-off-peer-loses-open-versions.md) |
| 3 | [A read of history can fail with an internal error when a ring member's disk is corrupted while it runs](damaged-member-fails-a-read.md) |
| 3 | [Tokens and the authority's key cannot be withdrawn, ring members' disks are not encrypted, and `sync` saves no open file](documented-limits-that-break-no-promise.md) |
| 3 | [`du` lists a file's bytes under the user who last changed its attributes or name](du-charges-the-last-chmod.md) |
| 3 | [`export` stops with exit code 4 at the first file that has a lost block, instead of naming it and copying the rest](export-stops-at-a-damaged-file.md) |
| 3 | [Some tests check less than the manual promises, and the upgrade and long tests do not run by default](gaps-in-the-tests.md) |
| 3 | [`getcwd` gives the old path after another workstation moves the directory, and can break during an outage](getcwd-lags-behind-a-move.md) |
| 3 | [One append of over 128 MiB, or a large one through io_uring, can be split by another workstation's](huge-append-is-split.md) |
| 3 | [A peer that is killed while it drops the pages of a file can fail to exit](killed-peer-cannot-exit.md) |
| 3 | [`linkat` of a descriptor can get `ENOENT` after a local rename over the file has raced with another workstation's `link`](link-through-descriptor-misses-a-name.md) |
| 3 | [A publish whose attempts take over 5 s can time out beside a program that keeps changing its directory's mode or owner](long-publish-starves.md) |
| 3 | [A reload is refused while a new file that was never saved has changed attributes](new-files-attributes-block-a-reload.md) |
| 3 | [`make` on another workstation can keep a stale target, if the writer of its source has called `fstat` and closes much later](observed-time-precedes-the-commit.md) |
| 3 | [After the restore of a backup from before the purge of a directory, every purge exits with code 6 and erases nothing until that directory's files have expired](purge-fails-after-restoring-a-purged-directory.md) |
| 3 | [A purge exits 1 and leaves the blocks that its peers have also stored for a trial ring or an earlier cluster](purge-keeps-blocks-of-another-ring.md) |
| 3 | [Blocking readers that each hold another range of the file can starve a waiting writer](readers-of-another-range-starve-a-writer.md) |
| 3 | [`rmdir` or `rename` can wait 30 s and get `EIO` after a short outage, beside local changes below its directory](removal-times-out-beside-a-detached-change.md) |
| 3 | [Appends to a log that was opened before a lock, and the changes of an idle SQLite connection's children, commit after the lock has expired](some-changes-outlive-a-lost-lock.md) |
| 3 | [`SIGTERM` at the instant at which a reload executes the new program acts as a crash](stop-within-a-reload-acts-as-a-crash.md) |
| 3 | [Beside two overlapping truncating saves, a third local writer's append can overwrite bytes of the save that wins](third-writer-beside-overlapping-saves.md) |
| 3 | [One simulation run once had a retained block that no peer served, and the cause is not known](unexplained-failures.md) |
| 3 | [Two users on one workstation whose worker threads leave writes unsaved after a whole-file `fcntl` lock get `ESTALE` at the later `close`](unsaved-writes-of-two-users-conflict.md) |
| 3 | [A call that is in progress when its peer dies fails with `ECONNABORTED` instead of `ENOTCONN`](waiting-call-gets-econnaborted.md) |

## No fix exists

| Rank | Bug |
|---|---|
| 1 | [A program that closes its file while it fails publishes a partial or empty file, and a shell ignores a refused `close`](close-precedes-the-outcome.md) |
| 1 | [Another process can publish what a mapping or a database connection has written](mapped-writes-have-no-author.md) |
| 1 | [A program that reads a colleague's newer version and then saves its old content is not refused](read-is-taken-for-a-reload.md) |
| 1 | [A new block is lost if its three holders fail for good within about two seconds](three-holders-fail-within-seconds.md) |
| 2 | [Locks on a directory exclude only on one workstation](directory-locks-are-local.md) |
| 2 | [A virtual machine whose clock stops while it is paused can read an outdated version under an expired lease](lease-on-stopped-clock.md) |
| 2 | [One user's programs on one workstation overwrite each other, and writes to a file that they removed are discarded](one-user-acts-as-on-a-local-disk.md) |
| 2 | [A job's redirected output is listed and not published if its last writer was a helper that it then killed](output-before-a-killed-helper-is-not-saved.md) |
| 2 | [A purge leaves names, open files and absent disks, and a new root directory is world-writable](purge-and-root-leave-traces.md) |
| 2 | [While one process rewrites a file, another's save in place is published on top of the old content](save-beside-a-truncation-lands-on-old-content.md) |
| 2 | [`cp` of an old copy replaces a colleague's save, and a name that was deleted since the read is created again](save-without-a-read-is-unchecked.md) |
| 3 | [Appends that follow their descriptor's first truncation are not committed until the close](appends-after-a-truncation-wait.md) |
| 3 | [After a power cut, a bare majority of the ring refuses writes until one more member starts](bare-majority-waits-after-power-cut.md) |
| 3 | [A lock on an outdated descriptor and a local reader of the old version cannot both succeed](lock-and-reader-share-pages.md) |
| 3 | [A running ring majority cannot commit when one in-sync member and most witnesses fail together](member-and-witnesses-block-majority.md) |
| 3 | [Without a ring majority, current reads fail where no member can prove that it has every commit](minority-cannot-prove-current-reads.md) |
| 3 | [The purge of a renamed file keeps its refused save, and lists it, if another file has taken the old name](purge-keeps-the-conflict-of-a-renamed-file.md) |
| 3 | [`go build` can fail if several workstations share one `GOCACHE` on the mount](shared-go-cache-gets-estale.md) |
| 3 | [A commit is lost if every ring member reboots, two of its three disks were rolled back, and the third stays away](two-rolled-back-ring-disks.md) |

## Fixed

| Rank | Bug |
|---|---|
| 1 | [A log stopped being committed after a truncation or a refused write](append-guessed-from-offset.md) |
| 1 | [One appended record was split by another workstation's, or read at the wrong offset](append-torn-or-misread.md) |
| 1 | [One flipped bit on the leader made `ring backup` replace a good backup with an unrestorable one, and kept new members from catching up](backup-copies-damaged-table.md) |
| 1 | [The death of a helper or an idle process discarded a live writer's output](bystanders-death-discards-writes.md) |
| 1 | [A `close` undid a later write of the same user that was saved already, which could destroy an SQLite database](close-undoes-later-write.md) |
| 1 | [A colleague's save counted as the user's own, and `import --overwrite` reverted it](colleagues-save-counts-as-own.md) |
| 1 | [While one peer used a trial of a backup, the original ring's own collection deleted current files](collection-marks-another-ring.md) |
| 1 | [Commands trusted any mount's socket and its replies, and followed symlinks that replaced local directories](commands-trust-sockets-and-local-paths.md) |
| 1 | [After one damaged segment header, every restart of a ring member deleted its live Raft log](damaged-segment-header-deletes-live-log.md) |
| 1 | [Writes to `result.out` landed at the wrong offset, and its saves were not whole](data-files-are-taken-for-logs.md) |
| 1 | [An unlock or a rename published old bytes, `cp` copied zeros, and `futimens` was undone, while a mapping had dirty pages](dirty-mapped-pages-are-missed.md) |
| 1 | [A purge by a peer of 0.3.0 on a trial ring deleted the original ring's current files from upgraded peers](earlier-release-collects-for-a-trial-ring.md) |
| 1 | [Two `O_EXCL` opens of one name both succeeded](exclusive-create-has-two-winners.md) |
| 1 | [`export --delete` removed what it had just written to a case-insensitive disk](export-deletes-another-spelling.md) |
| 1 | [A repeated `import --overwrite` of another cluster's root directory could replace a later save of a file directly in it](export-of-another-cluster-counts-as-a-base.md) |
| 1 | [A running peer whose disk had failed or filled still counted as a copy, and `status` said "No problems."](failed-disk-counts-as-a-copy.md) |
| 1 | [A failed save could corrupt an SQLite database in WAL mode](failed-save-corrupts-sqlite-wal.md) |
| 1 | [After a failed sync the archive listed fragments that were not on disk, and could lose durable ones](fragments-lost-after-failed-sync.md) |
| 1 | [With one full peer of six, `status` showed the archive as complete although it did not survive three holders](full-peer-leaves-archive-short.md) |
| 1 | [A process that mapped nothing became the author of another's mapped writes, and a killed LMDB writer emptied its database](idle-opener-takes-mapped-writes.md) |
| 1 | [A crash during a log truncation made a ring member reject its intact log](interrupted-truncation-corrupts-log.md) |
| 1 | [Two workstations held one exclusive lock, or a lock outlived its `close`](late-release-ends-a-newer-lock.md) |
| 1 | [Every local user could get a copy of the whole program with `CAP_SYS_ADMIN`](launcher-has-too-much-privilege.md) |
| 1 | [A lock ended before the writes that it guarded were saved](lock-ends-before-guarded-writes.md) |
| 1 | [A child's lines in a log were not committed until its close, if its parent had written to that descriptor with `copy_file_range`](log-of-a-child-waits-after-a-copy.md) |
| 1 | [A log was not committed until its close after `copy_file_range` had written to it](log-stops-committing-after-a-copy.md) |
| 1 | [`msync` succeeded and saved nothing, and LMDB lost commits, when several processes had a file open](mapped-writes-go-to-the-wrong-owner.md) |
| 1 | [A new file lost its mode if another workstation created its name, and its content if one removed its directory](new-file-loses-mode-or-content.md) |
| 1 | [A program with threads that unlocked and then closed its file lost the race with the next holder on another workstation](next-holder-overtakes-a-close-after-the-unlock.md) |
| 1 | [The next holder of a lock read an old file if a worker thread or a goroutine had written it, and had not closed or synced it 2 s after the unlock](next-holder-reads-a-file-with-unsaved-writes.md) |
| 1 | [A ring backup that was older than the retention period restored a tree whose root directory was gone](old-backup-names-collected-versions.md) |
| 1 | [One member with a restored or foreign state took peers away from a healthy majority](one-member-splits-the-ring.md) |
| 1 | [One peer with another `bucket_bits` made garbage collection delete current files on every peer](other-bucket-bits-delete-current-files.md) |
| 1 | [`..` led to the old parent if a program renamed its working directory just after another workstation moved it](parent-is-old-after-own-rename.md) |
| 1 | [`..` led to the old parent after another workstation had moved the working directory](parent-of-a-moved-directory-is-old.md) |
| 1 | [A confirmed purge, `quota` and a path through `/proc` still acted on another directory](path-still-leads-elsewhere.md) |
| 1 | [A pinned mount exited 0 although its tree had just expired, and then gave `EIO` for good](pinned-mount-is-never-pinned.md) |
| 1 | [A write to a preallocated `*.log` landed at the end of the file](preallocated-log-written-at-end.md) |
| 1 | [`publish` of an export from a trial of a backup silently replaced later saves](publish-trusts-a-trial-rings-export.md) |
| 1 | [`publish` and `import --overwrite` reverted a colleague's save when the local copy had no matching record](publish-without-record-reverts-saves.md) |
| 1 | [A purge could fail an unrelated save that was in progress on a paused workstation whose disk was over 90% full](purge-beside-a-nearly-full-disk.md) |
| 1 | [Purging a directory destroyed the snapshots of files outside it that were once linked inside](purge-destroys-history-of-linked-files.md) |
| 1 | [A purge of an unrelated file destroyed a save in progress on a paused workstation](purge-destroys-open-save.md) |
| 1 | [A save that was refused after a purge was not listed, if its file had been replaced by one that the purge kept](purge-drops-a-later-refusal-of-a-replaced-file.md) |
| 1 | [A purge removed what its prompt had not shown, and a refused one had already deleted files](purge-exceeds-or-abandons-its-plan.md) |
| 1 | [A purge destroyed the conflicts of files that had moved out, and left those of a renamed directory](purge-matches-conflicts-by-old-path.md) |
| 1 | [A purge destroyed the snapshots of a directory that had been renamed away and deleted](purge-reaches-renamed-directory.md) |
| 1 | [A purge of a file also removed a name and a save that the file had received during the prompt](purge-removes-a-path-that-moved-during-its-prompt.md) |
| 1 | [A purge of a directory destroyed the refused saves of files that it kept](purge-removes-conflicts-of-kept-files.md) |
| 1 | [A passing read error deleted an intact last copy for good](read-error-deletes-last-copy.md) |
| 1 | [`ring recover` accepted a member whose disk was lost, and `ring status` pointed to it](recover-accepts-emptied-member.md) |
| 1 | [`rm -r` continued in another directory when its path was retargeted](recursive-rm-changes-directory.md) |
| 1 | [A save that a quota or a full cluster refused at `close` was listed nowhere](refused-save-is-not-listed.md) |
| 1 | [A relative PATH acted on another directory after a colleague had renamed the working directory](relative-path-acts-on-another-directory.md) |
| 1 | [A lock file that another workstation had removed still showed one link](removed-lock-file-keeps-a-link.md) |
| 1 | [Two workstations both succeeded in renaming one source to one target](rename-has-two-winners.md) |
| 1 | [The Go client's `Rename` replaced an unread save, if a new file of its own user had the name](rename-misses-a-save-behind-a-new-file.md) |
| 1 | [The Go client's `Rename` replaced an unread file after a swap of directories, or once the read had left retention](rename-misses-a-swapped-directory.md) |
| 1 | [gdbm lost confirmed stores on one workstation, because a non-blocking lock outlasted the holder that replaced the file](repeated-attempt-locks-a-replaced-file.md) |
| 1 | [Restoring an older ring backup destroyed the files of every newer backup](restore-destroys-newer-backups.md) |
| 1 | [After a ring restore, `@INDEX` of a lost commit showed another tree, and a second restore reused indexes](restore-reuses-commit-indexes.md) |
| 1 | [Retired peers counted as switched off, which stopped repair and left the archive short while `status` showed it complete](retired-peers-count-as-absent.md) |
| 1 | [A save of content that was already stored was acknowledged on corrupt copies](save-acknowledged-on-corrupt-copies.md) |
| 1 | [A saved append was erased by an earlier truncating open, if another truncation came between](second-truncation-revives-the-first.md) |
| 1 | [One slow `unlink` deleted two files, and a slow `rename` or `chmod` committed and then failed](slow-change-is-applied-twice.md) |
| 1 | [SQLite rolled back a committed transaction after its process was killed](sqlite-commit-is-undone-by-a-kill.md) |
| 1 | [A kill lost the unsynced commits of an exclusive SQLite connection with `journal_mode=MEMORY` or `OFF`](sqlite-commits-without-a-journal-are-withheld.md) |
| 1 | [After a ring restore, a stale save silently overwrote a colleague's new save](stale-save-after-ring-restore.md) |
| 1 | [A stale save by exchange, under a lock, through a replaced directory or across a restart overwrote a colleague's with no trace](stale-save-is-silent.md) |
| 1 | [A writer of over 262,144 separate ranges overwrote another process's bytes between them, and many writers took memory without a limit](strided-writes-overwrite-gaps.md) |
| 1 | [A peer that was suspended during a ring restore kept serving lost versions, and hid later saves](suspended-peer-serves-lost-versions.md) |
| 1 | [After a crash of the peer, `fsync` and `close` of a log succeeded although its appends were lost](sync-acknowledges-lost-appends.md) |
| 1 | [`publish` and `import` replaced saves made while they ran, and an import could continue in another directory](transfer-resolves-base-and-path-again.md) |
| 1 | [`import` and `export` skipped a changed file of equal size and modification time](transfer-skips-changed-file.md) |
| 1 | [A file on absent substitutes counted as lost, and `rm -r` removed it as such](unreachable-block-counts-as-lost.md) |
| 1 | [A new block was lost although its holders failed two seconds apart](urgent-archiving-loses-a-race.md) |
| 1 | [A script of root's with the name `smbd` lost its writes, although each call succeeded](script-with-the-name-of-smbd-loses-its-writes.md) |
| 2 | [While a restore replayed a snapshot, users could read files to which they had since lost access](backup-restore-reopens-revoked-files.md) |
| 2 | [Users could not read a restored snapshot's files that had since been deleted or saved by rename](backup-restore-hides-deleted-files-from-users.md) |
| 2 | [Just after a peer had started, a block that only the archive had was reported as nonexistent](archived-block-counts-as-lost-after-start.md) |
| 2 | [`ring backup` to a symbolic link replaced the link, and left its target outdated](backup-replaces-symbolic-link.md) |
| 2 | [A directory's batcher returned a purged small file by its version ID](batcher-caches-a-purged-root.md) |
| 2 | [`status` listed no problem after the three substitutes that held a block had left](blocks-on-absent-substitutes-are-unreported.md) |
| 2 | [A change that had failed with an unknown outcome could commit inside the next holder's lock](change-commits-after-its-unlock.md) |
| 2 | [`symlink` and `stat` failed with `ESTALE` after another workstation changed a file's owner](changed-owner-gives-estale.md) |
| 2 | [`publish` and `put` saved a source that changed while it was read](changing-source-is-saved.md) |
| 2 | [A running task could read a file for up to 30 s after a `chmod` had closed it](chmod-reaches-a-task-late.md) |
| 2 | [A `chmod` reached the files of a pinned mount 30 s late](chmod-reaches-pinned-mount-late.md) |
| 2 | [After `chmod 700` of a directory had returned, a user on another workstation could still open a file in it](closed-directory-stays-searchable.md) |
| 2 | [After a pause of the ring, `--at TIME` showed saves that began after TIME](commit-time-lags-after-pause.md) |
| 2 | [`cp` from two workstations at once onto one name with the log rule could leave it empty](concurrent-copies-empty-a-log.md) |
| 2 | [Two exports into one directory left a partial file, with exit code 0](concurrent-exports-leave-partial-file.md) |
| 2 | [`cp -p` and `tar -xp` by an ordinary user lost set-user-ID and set-group-ID bits](copy-loses-set-id-bits.md) |
| 2 | [`cp` or `mv` over a colleague's scene file was not listed](copy-over-a-scene-is-unlisted.md) |
| 2 | [After a suspend, `stat` of a directory could be outdated for 170 ms](directory-attributes-outlast-a-suspend.md) |
| 2 | [`stat` showed invented attributes for a directory that was being removed, and old ones for the root](directory-shows-invented-attributes.md) |
| 2 | [A process that merely has a lock file open counts as a holder of a shell's `flock`, so its stale save is not refused](earlier-opener-inherits-a-lock.md) |
| 2 | [Exact space figures and metrics showed whether a saved guess equals another user's file](exact-space-confirms-a-guess.md) |
| 2 | [Exit code 4 said that nothing was changed after `rm`, `mv`, `mkdir` or `restore` had changed something](exit-4-after-a-change.md) |
| 2 | [The children of a shared `fcntl` holder, and appends to a log that was opened under a lock, committed after that lock had expired](expired-lock-misses-children-and-new-logs.md) |
| 2 | [A checkout that had timed out deleted the one that its repetition had acknowledged](failed-checkout-undoes-its-repetition.md) |
| 2 | [After a failed disk sync and a restart, a peer could lose a copy of a block that it had confirmed](failed-deletion-removes-a-later-copy.md) |
| 2 | [A local follower read zeros in place of appends, if their writer had set `O_APPEND` after its open](follower-of-a-cached-append-reads-zeros.md) |
| 2 | [`tail -f` and `cat` of a growing file read zeros in place of appended lines, if another process used it too](follower-reads-zeros-beside-another-reader.md) |
| 2 | [After many saves, earlier versions stayed readable although the file had become private](former-owner-reads-an-often-saved-file.md) |
| 2 | [`fsck` named only one of the files that contain a lost block](fsck-names-one-file-of-a-lost-block.md) |
| 2 | [`fsck --read-data` verified the page cache and not the disk](fsck-reads-the-page-cache.md) |
| 2 | [`get` removed the ACL of the file that it replaced, which gave its group the mask](get-drops-the-acl-of-a-replaced-file.md) |
| 2 | [In a task, `pumalo get` read today's file through a symlink in a `--write` directory](get-in-a-task-leaves-its-tree.md) |
| 2 | [`diff` and `restore` reported no change through a symlink](history-through-symlink.md) |
| 2 | [`import --base` reported missing files as unchanged, could not be repeated, and showed names in a private directory](import-base-compares-old-tree.md) |
| 2 | [`import --overwrite` of a good copy left a file with a lost block unreadable, or stopped at it](import-does-not-repair-a-damaged-file.md) |
| 2 | [`import` gave a group the rights of an ACL's mask, which the ACL denied it](import-grants-the-mask-of-an-acl.md) |
| 2 | [`import` made a hard link to another user's private file](import-links-private-file.md) |
| 2 | [An import finished a read-only directory too early, and a later publish undid a `chmod` of an unfinished one](incomplete-directory-mark.md) |
| 2 | [A waiting `mkdir` or `chmod` returned `EINTR`, and its change committed](interrupted-change-commits.md) |
| 2 | [A killed process's partial writes to a mapping were published if its parent collected it at once](killed-mapper-is-published.md) |
| 2 | [A killed task's redirected `*.out` replaced a good result, unlisted](killed-task-replaces-a-result.md) |
| 2 | [Without a ring majority, a peer showed a snapshot that it had seen deleted](lagging-minority-shows-deleted-snapshot.md) |
| 2 | [After its peer restarted, `last-known` returned an older version than a program had read or saved](last-known-goes-back-after-a-restart.md) |
| 2 | [`last-known` brought back a file that the same peer had removed from a contended directory](last-known-shows-removed-file.md) |
| 2 | [`link` checked `fs.protected_hardlinks` against the mode from before another workstation's `chmod`, and a slow one could commit and return `EPERM`](link-checks-outdated-set-id-bits.md) |
| 2 | [Hard links and renamed parents defeated checkouts and quotas](links-defeat-checkouts-and-quotas.md) |
| 2 | [On one workstation, appends were reordered, and a process did not see its own write by path](local-writes-hide-in-an-older-inode.md) |
| 2 | [A reader got half of each version after another local process took a lock](lock-mixes-versions-for-a-reader.md) |
| 2 | [Once history had expired, `log` of a replaced directory listed a version that its successor had under another name](log-lists-another-directory-after-expiry.md) |
| 2 | [`log` gave a commit index that restored another version, and past retention a version of another name](log-lists-wrong-commit-or-version.md) |
| 2 | [`log` of a directory that had replaced another listed a row whose commit selected the other one](log-of-a-replaced-directory-selects-the-old-one.md) |
| 2 | [A process that mapped a file up to the size from `fstat` got `SIGBUS` while a writer extended it](mapper-gets-sigbus-beside-a-writer.md) |
| 2 | [A follower that mapped a log read zeros, or got `SIGBUS`, in a short pause of the ring](mapping-of-a-log-reads-zeros.md) |
| 2 | [A rewrite silently replaced a colleague's locked write, after the process's own locked save had been merged with it](merged-save-counts-as-a-read.md) |
| 2 | [The metrics port named directories inside private ones](metrics-name-private-directories.md) |
| 2 | [`open` of an existing path failed with `ESTALE` after another workstation had moved a directory of it](moved-directory-gives-estale.md) |
| 2 | [Hard links that moved into a checked-out directory could be changed by others](moved-links-escape-checkout.md) |
| 2 | [Three empty peers that started first took the cluster for new, and `status` said "No problems." while no file was readable](new-peers-form-a-new-cluster.md) |
| 2 | [No quota applied more than 4,096 directories deep](no-quota-below-4096-directories.md) |
| 2 | [The WHEN `14:30 UTC +01:00` was read as 14:30 UTC](offset-after-utc-is-dropped.md) |
| 2 | [An open succeeded just after its directory was moved into a checkout](open-passes-after-move-into-checkout.md) |
| 2 | [A stale save succeeded, unlisted, while any local process looked up another hard link of the file](open-takes-the-name-of-another-link.md) |
| 2 | [The child of a killed `flock` could save after its lock had expired](orphan-is-not-fenced.md) |
| 2 | [Another user's truncation of an empty file discarded unsaved writes, whose `close` then succeeded](other-users-truncation-discards-writes.md) |
| 2 | [After someone else's `chgrp` or rename, an overwrite was not listed to the content's author](overwrite-is-listed-to-the-wrong-author.md) |
| 2 | [An `overwritten` conflict stayed readable after its file was made private](overwritten-conflict-stays-readable.md) |
| 2 | [A version stayed readable after its file was moved into a private directory, if over 2,000 saves by rename came between](past-of-an-often-replaced-file-stays-readable.md) |
| 2 | [The past of a file stayed readable after it was made private](past-of-private-file-stays-readable.md) |
| 2 | [While a ring member replayed its log, a past time was "in the future" and `.pumalo/at/TIME` did not exist](past-time-is-in-the-future.md) |
| 2 | [A workstation that was off during a ring restore used members of the replaced ring that ran again](peer-misses-a-restored-ring.md) |
| 2 | [An append of the last second could survive a later truncation, while a third process had the file open](pending-append-survives-a-truncation.md) |
| 2 | [At the end of a stall of the ring, "2s ago" named an older tree, and a past time was "in the future"](present-time-is-old-after-stall.md) |
| 2 | [An owner could not read their old versions after a colleague's private file had taken the name](private-successor-closes-owners-history.md) |
| 2 | [`publish` applied attributes that the user had never changed in the copy](publish-applies-attributes-that-nobody-changed.md) |
| 2 | [Editing a local copy changed the groups and modes of files in the tree](publish-changes-permissions.md) |
| 2 | [`publish` and `import` gave a restricted file the group of a set-group-ID directory](publish-gives-a-file-the-directorys-group.md) |
| 2 | [`publish` recreated a fetched file that a colleague had deleted, once `export` had refreshed the copy](publish-recreates-a-deleted-file-after-exports.md) |
| 2 | [`publish` replaced a colleague's file that a second `export` had left out](publish-replaces-a-file-that-an-export-left-out.md) |
| 2 | [`publish` gave a user back the ACL entry that the tree had removed, or replaced the tree's ACL with an inherited one](publish-restores-a-removed-acl-entry.md) |
| 2 | [After a purge, only its owner kept the earlier history of a directory that had moved out](purge-cuts-off-moved-history.md) |
| 2 | [A purge that raced with encoding left plaintext, and did not name an editor's deleted swap file](purge-leaves-blocks-in-flight.md) |
| 2 | [`1,5T` was read as 15 TB](quantities-are-misread.md) |
| 2 | [`df` ignored quotas, a deleted file could not be restored under one, and one user's snapshots blocked root's](quota-and-limits-block-the-wrong-calls.md) |
| 2 | [A save that a quota refused was listed without its bytes](quota-drops-refused-bytes.md) |
| 2 | [Other workstations' saves, a crash or a directory that moved in could exceed a quota](quota-exceeded-by-lag.md) |
| 2 | [A holder that was paused, or on the other side of a partition, said that acknowledged versions do not exist](reachable-holder-denies-missed-saves.md) |
| 2 | [A process did not read its own write while other local processes read and wrote the same page](read-misses-own-write-beside-other-writers.md) |
| 2 | [Local processes that held `fcntl` locks on the same lock file published each other's unfinished writes to other files](record-lock-holders-publish-each-others-writes.md) |
| 2 | [Refusals and reports revealed paths and sizes in private directories](refusals-reveal-private-paths.md) |
| 2 | [An append that a checkout or quota refused failed other users' calls, and was committed after the check-in](refused-append-fails-other-users.md) |
| 2 | [A new reader of a log got appends that were then refused, although another had just read the file](refused-append-reaches-a-new-reader.md) |
| 2 | [Open files that a full cluster had refused made every write on their workstation fail, also after space was freed](refused-files-fail-other-writes.md) |
| 2 | [The Go client's `Rename` replaced a colleague's save that its caller had not read](rename-replaces-unread-version.md) |
| 2 | [A program that had read a file under an earlier name replaced a colleague's later save, unrefused and unlisted](renamed-file-is-saved-unchecked.md) |
| 2 | [A repeated `publish` reverted a colleague's attributes, or dropped the user's own `chmod`](repeated-publish-changes-attributes.md) |
| 2 | [A repeated `import` or `export` left open a directory that had been closed since, and ignored its new owner](repeated-transfer-leaves-a-directory-open.md) |
| 2 | [`restore` gave linked files the wrong content, or separated them](restore-and-hard-links.md) |
| 2 | [After a ring restore, restoring a collected old version exited 0 and made the current file unreadable](restore-copies-a-collected-version.md) |
| 2 | [`restore` of one file recreated its private directory as 0755](restore-opens-private-parent.md) |
| 2 | [A colleague's `restore` skipped modes and extended attributes, and reported success](restore-skips-a-colleagues-attributes.md) |
| 2 | [`restore` through a symlink whose directory was deleted created a symlink loop, or a private directory](restore-through-a-dangling-symlink.md) |
| 2 | [A ring restore readmitted machines that were revoked since the backup, and a repeated `join` forgot the revoked keys](revocations-are-forgotten.md) |
| 2 | [After a ring restore, `ring revoke NAME` exited 0 and the machine kept its access](revoke-misses-key-after-restore.md) |
| 2 | [A running program got `ESTALE` from `/proc/self/exe` after another workstation had saved it in place](running-program-cannot-reopen-itself.md) |
| 2 | [A save through an open descriptor landed in the old directory, unlisted, if a colleague had moved that aside and saved the same path in a new one](save-follows-a-directory-that-was-moved-aside.md) |
| 2 | [A save gave up after 4 s of an outage and lost its bytes, and blocked reads while it waited](save-gives-up-in-a-short-outage.md) |
| 2 | [A save through `r+`, or the rest of a synced one, landed in a colleague's `sed -i.bak` backup, unrefused and unlisted](save-in-place-lands-in-a-backup.md) |
| 2 | [Once in three long fault runs, a save in place replaced what another local user had just saved by rename, without a refusal](save-in-place-passes-beside-a-slow-rename.md) |
| 2 | [`make` on another workstation kept a stale target, because a save had the time of its last write](save-is-older-than-its-commit.md) |
| 2 | [A save in place succeeded, and went into the backup that a colleague's save had just made](save-lands-in-a-colleagues-backup.md) |
| 2 | [After a lock, `SEEK_END` could give the size from before a colleague's append](seek-end-misses-a-followed-append.md) |
| 2 | [A slow `link` was committed but failed with `ENOENT`, if another local process removed the new name at once](slow-link-commits-and-reports-enoent.md) |
| 2 | [A slow `rename` committed and returned `ENOENT`, if a local `rmdir` removed the directory that it had emptied](slow-rename-commits-and-reports-enoent.md) |
| 2 | [A listing of `.pumalo/at/` repeated or skipped a snapshot while another was created or deleted](snapshot-listing-skips-a-name.md) |
| 2 | [A process that had read an older version could rewrite a colleague's under a lock, without a read, and was only listed](stale-rewrite-under-a-lock-is-only-listed.md) |
| 2 | [A stale save by unlink, backup rename or an unread open overwrote a colleague's and was only listed, and vim left the file empty](stale-save-is-only-listed.md) |
| 2 | [A stale save through a symlink that a colleague had retargeted replaced the new target, unrefused and unlisted](stale-save-through-a-retargeted-symlink.md) |
| 2 | [A replaced directory's path gave the old files seconds later, after a lookup by a starved process](starved-lookup-caches-an-old-directory.md) |
| 2 | [A `stat` right after a `chmod` showed the old mode, while other programs locked and saved the file](stat-misses-a-chmod-beside-a-locker.md) |
| 2 | [`status` said "No problems." right after a revocation, so the documented procedure made files unreadable](status-counts-revoked-peers.md) |
| 2 | [`status` forgot a block without an intact copy once its holders had restarted](status-forgets-corrupt-block.md) |
| 2 | [The next local holder of a separate lock file could read a killed holder's unsaved bytes](successor-reads-a-killed-holders-bytes.md) |
| 2 | [After a lock, `SEEK_END` could give the size that a killed holder had left, or that of an older and longer version](successor-sees-a-killed-holders-size.md) |
| 2 | [A running task saw later saves and deletes, and a nested task left the outer tree](task-tree-moves.md) |
| 2 | [A typed or printed time selected another version](time-selects-another-version.md) |
| 2 | [`import --overwrite` recreated deleted files at its second run or in a replaced directory, and `publish` a purged one](transfer-recreates-deleted-file.md) |
| 2 | [An unsaved write to an empty file survived the same user's later truncation](truncation-of-an-empty-file-keeps-a-write.md) |
| 2 | [Truncations by several local processes of one user could lose bytes, or keep bytes that a local disk drops](truncations-of-several-local-writers-differ.md) |
| 2 | [A peer whose `address` leads nowhere said "No problems."](unreachable-address-is-not-reported.md) |
| 2 | [A restore that had never been started replaced the working ring at a reboot, although a member of that ring answered](unused-restore-replaces-a-ring-without-a-leader.md) |
| 2 | [`stat`, `ls` and `log` showed the version ID of an unreadable file, which confirms a guess of its content](version-id-confirms-guess.md) |
| 2 | [A known version ID opened a hard link in a private directory, if 0.2.0 had made it and `pumalo du` had not run since the upgrade](version-id-of-an-old-link-skips-directories.md) |
| 2 | [A task's view counted as idle while a process in a container still used it](view-in-a-container-counts-as-idle.md) |
| 2 | [`warm` could put purged blocks on a disk that had been swept](warm-keeps-purged-blocks.md) |
| 2 | [An `inotify` watch missed a local save while the old version was open](watch-misses-a-save.md) |
| 2 | [A size of 0 selected the default, and `~` in a path made a directory of that name](zero-size-selects-the-default.md) |
| 2 | [`diff -r` found no difference between the trees of two tasks of one user, which it reached through `/proc/PID/root`](two-versions-in-tasks-have-one-inode-number.md) |
| 3 | [`bench ring` did not finish its restart and catch-up phases beside a slow member](ring-benchmark-waits-for-a-slow-member.md) |
| 3 | [With a member down, the last running follower could leave the in-sync set as slow](last-follower-leaves-the-in-sync-set.md) |
| 3 | [After a ring restore, a revoked peer without storage was listed as enrolled](restore-enrolls-a-revoked-peer-without-storage.md) |
| 3 | [A backup that overlapped a purge reported the purged files as lost, and advised restoring them](backup-reports-purged-files-as-lost.md) |
| 3 | [`backup prune` failed on a full disk, and advised running `backup prune`](backup-prune-fails-on-a-full-disk.md) |
| 3 | [A backup silently left out any directory whose name started with `.pumalo-partial-copy-`](backup-omits-directory-with-staging-prefix.md) |
| 3 | [A killed backup command kept its lock until its parent had waited for it](backup-lock-outlives-a-killed-process.md) |
| 3 | [For over ten minutes after three holders had died, `fsck` listed no file although their loss was accepted](accepted-loss-applies-late.md) |
| 3 | [One always-on peer that failed at night made up to two thirds of the files unreadable](always-on-peer-fails-at-night.md) |
| 3 | [Shrinking the ring to one voter could hang `ring backup`](backup-hangs-after-shrinking-to-one-voter.md) |
| 3 | [Saves that shared a batch failed after 30 s of an outage, although `timeout` was longer](batch-ignores-long-timeout.md) |
| 3 | [One bind mount of a file, or of a renamed directory, kept every task from starting](bind-mount-stops-tasks.md) |
| 3 | [Blocks that a leaving member had missed were not archived, and `status` did not count them](block-stays-unarchived-after-growth.md) |
| 3 | [A blocking lock got `EIO` a few seconds into an outage of the ring](blocking-lock-fails-in-a-short-outage.md) |
| 3 | [Blocking shared locks starved a waiting writer](blocking-readers-starve-a-writer.md) |
| 3 | [After a disk was full for a second, a small cluster archived nothing for five minutes, and some blocks for hours](brief-full-disk-stops-archiving.md) |
| 3 | [A checkout blocked a private subdirectory, and files whose link had been removed](checkout-blocks-too-much.md) |
| 3 | [A `chmod` reached `stat` under `.pumalo/at/` up to 30 s late](chmod-reaches-cached-past-entries-late.md) |
| 3 | [The client lost its open files and transfers at a restart of the peer, and leaked handles of canceled calls](client-loses-or-leaks-handles.md) |
| 3 | [A disk image of a running peer that kept its `address` went unnoticed](clone-with-the-same-address-goes-unnoticed.md) |
| 3 | [Two running peers with one key went unnoticed](cloned-peer-goes-unnoticed.md) |
| 3 | [A `close` that waited for the cluster ignored a fatal signal after a handled one](close-ignores-a-fatal-signal-after-a-handled-one.md) |
| 3 | [The commands did not follow a symlink into `.pumalo/at/`](commands-miss-symlink-into-the-past.md) |
| 3 | [The loser of two concurrent deletions of a snapshot exited with code 3 instead of 5](concurrent-snapshot-deletion-exits-3.md) |
| 3 | [`conflicts PATH` missed conflicts when either path had a symlink](conflicts-path-through-symlink.md) |
| 3 | [A bucket that was placed while a zone was absent kept its copies in fewer zones](copies-stay-in-too-few-zones.md) |
| 3 | [A copy from an open file under `.pumalo/at/` failed at the target's `close` once that tree had expired](copy-from-an-expiring-tree-fails.md) |
| 3 | [An `fcntl` deadlock over several files and workstations waited for ever](deadlock-across-files-never-ends.md) |
| 3 | [A peer that was downgraded while stopped, just as the format level rose, still worked with versions that it could not read](downgraded-peer-uses-the-ring.md) |
| 3 | [A peer of an earlier release dropped the message of a publish](earlier-peer-drops-a-message.md) |
| 3 | [The holder of an expired lock got `ESTALE` instead of `EIO`](expired-holder-gets-estale.md) |
| 3 | [The bytes of an append whose `close` had timed out were nowhere after a crash](failed-append-is-spooled-late.md) |
| 3 | [A process could never again save a name that had become a symlink, and `fileinput` got a false conflict](false-stale-refusals.md) |
| 3 | [The fault test reported the error of a call that its own stop signal had interrupted](fault-test-interrupts-its-own-calls.md) |
| 3 | [The fault test reported a client's save over its own late save as not linearizable](fault-test-takes-own-put-for-a-colleagues.md) |
| 3 | [A change in a directory that several workstations use failed with `EIO` in a short outage of the ring](forwarded-change-fails-in-a-short-outage.md) |
| 3 | [After a ring restore, `fsck` reported a collected old version whose root block the peers had cached](fsck-reports-a-cached-collected-version.md) |
| 3 | [When the always-on peers filled up, a bucket could lose both of its copies there while others kept two](full-always-on-peers-drop-last-copies.md) |
| 3 | [A full local disk damaged the fetch record, and later exports were refused](full-disk-damages-fetch-record.md) |
| 3 | [A ring member exited when its disk filled during a write of Pebble's manifest, and panicked on other errors of that write](full-disk-ends-ring-member.md) |
| 3 | [A second reader could use the settings of a mount while `INIT` stored them](fuse-init-race.md) |
| 3 | [A peer that missed a sweep handed its garbage back, and the recipients could not be drained](garbage-blocks-a-drain.md) |
| 3 | [An ordinary user's `diff`, `restore` or `warm` of a tree 2,000 directories deep took tens of seconds](history-of-deep-trees-is-slow.md) |
| 3 | [`import` wrote an extended attribute to its source's directories](import-writes-to-its-source.md) |
| 3 | [Under umask 077, `init` created a configuration directory that the member's user could not read](init-follows-umask.md) |
| 3 | [An `init --backup` that was killed could not be repeated](interrupted-restore-cannot-be-repeated.md) |
| 3 | [A large publish over slow links between ring members stopped all commits until it gave up](large-entry-delays-heartbeats.md) |
| 3 | [A second publish of over about 5,450 files with few changes always failed](large-publish-exceeds-request-limit.md) |
| 3 | [LevelDB could not reopen a database after another workstation had tried to open it](leveldb-cannot-unlock.md) |
| 3 | [Opening an LMDB database failed with `ESTALE` while another local user committed](lmdb-open-is-stale.md) |
| 3 | [A non-blocking lock spun for 30 s and failed beside a busy appender](lock-spins-beside-an-appender.md) |
| 3 | [The set-up of a scenario for `fsck` failed now and then](lost-block-scenario-fails-at-random.md) |
| 3 | [A file with lost blocks could not be deleted](lost-file-cannot-be-deleted.md) |
| 3 | [After an orderly shutdown, four of five members could neither read nor write](majority-waits-after-a-shutdown.md) |
| 3 | [Pages of the manual contradicted each other](manual-contradicts-itself.md) |
| 3 | [The manual contradicted itself on power cuts, tolerated failures and revocations](manual-overstates-ring-tolerance.md) |
| 3 | [Under heavy load, a returning ring member might never catch up](member-never-catches-up.md) |
| 3 | [One member that restarted at a new address with its data took the whole cluster down at a later election](moved-member-takes-ring-down.md) |
| 3 | [A node's `data` and `credentials` directories were created without a sync of their parent](new-directories-are-not-synced.md) |
| 3 | [Writes got `ENOSPC` after space had been freed, while a compaction ran](no-space-during-compaction.md) |
| 3 | [One user could end the peer with a panic, or take all of its connections and memory](one-user-exhausts-the-peer.md) |
| 3 | [One open descriptor of a collected version stopped garbage collection and purges for everyone](open-expired-version-stops-collection.md) |
| 3 | [A path with `..` can fail with `ESTALE` after or during a rename of a directory above it](parent-path-is-stale-after-renames.md) |
| 3 | [An ordinary user's listing or `restore` of thousands of files that one commit removed took a minute](past-listing-of-removed-files-is-slow.md) |
| 3 | [A 22 s pause of a majority that included the leader expired healthy workstations' locks](paused-leader-expires-locks.md) |
| 3 | [`TestPlansOfTwoPartitionsMerge` failed 9 of 260 runs](plan-merge-test-fails-at-random.md) |
| 3 | [A test of prefetching failed now and then, which made CI refuse other fixes](profile-test-fails-at-random.md) |
| 3 | [`publish` refused the directory's own link or `chmod`, and any file after about 60 `get`s](publish-refuses-its-own-saves.md) |
| 3 | [A large publish timed out beside a program that kept touching its directory or setting its extended attributes](publish-starves-beside-touch.md) |
| 3 | [A purge made commands and Go calls in an unrelated, contended directory exit with code 4 or 6](purge-fails-commands-in-a-busy-directory.md) |
| 3 | [`purge` never returned while one peer's disk failed its writes](purge-waits-for-a-failing-disk.md) |
| 3 | [`tar` and `publish` failed with "file changed" on a log that nobody wrote to meanwhile](read-changes-the-times-of-a-log.md) |
| 3 | [Right after most peers had failed, a read could be unavailable although one holder was up](read-fails-after-most-peers-die.md) |
| 3 | [A process got `ESTALE` when it removed a file that it had followed to its end, or a directory with a file that it had polled](reader-cannot-remove-a-file.md) |
| 3 | [A rebooted ring member never returned if all others had moved while it was off](rebooted-member-misses-moved-ring.md) |
| 3 | [`ring recover` on a disk in a spare machine gave a ring that nobody could join](recover-ignores-configured-address.md) |
| 3 | [Reads failed with `EACCES` or `EDQUOT` beside appends that a checkout or quota had refused](refused-appends-fail-readers.md) |
| 3 | [A stale save by rename was refused and never listed, if its peer could not store three copies at that moment](refused-rename-is-not-listed-in-an-outage.md) |
| 3 | [A removal of a tree that a checkout refused listed the intact file in `conflicts`](refused-tree-removal-lists-a-conflict.md) |
| 3 | [After other programs had filled the peers' file systems, `rm` got `ENOSPC` although each store kept space for that](removal-fails-beside-the-ballast.md) |
| 3 | [A ring member that was removed while it fetched the state added itself again](removed-member-joins-again.md) |
| 3 | [A ring member on a nearly full disk leaked two descriptors a second](reopening-leaks-a-descriptor.md) |
| 3 | [Repair did not replace a peer whose `address` leads nowhere, while it still listened at its former one](repair-counts-a-peer-at-its-former-address.md) |
| 3 | [A restore of fewer than 25,000 changes took two transactions](restore-counts-directories.md) |
| 3 | [After a ring restore, `fsck` and `purge` failed until the history that was collected since the backup had expired again](restore-lists-collected-history.md) |
| 3 | [A restore through a symlink that had been deleted created a private directory under the symlink's name](restore-replaces-a-deleted-symlink.md) |
| 3 | [`init --backup` accepted the name of a lost member, whose key then could not be revoked](restore-reuses-a-lost-members-name.md) |
| 3 | [`ring restore`, `ring recover` and `init` spun on a full disk](restore-spins-on-full-disk.md) |
| 3 | [A peer whose link was saturated recruited new holders](saturated-link-starts-repair.md) |
| 3 | [A crowd in a zone without holders loaded several times slower than without zones](zone-without-holders-loads-slowly.md) |
| 3 | [A save was acknowledged without its always-on copies](save-lacks-always-on-copies.md) |
| 3 | [The model test of saves excused known bugs, and no test had a rename race with a refused `close`](save-model-excused-bugs.md) |
| 3 | [After a second restore of one backup, a purge left the file's lost versions on the disks](second-restore-lowers-the-epoch.md) |
| 3 | [The set-group-ID bit of a file that its group cannot execute differed from ext4's after a create or a `chgrp`](set-group-id-differs-from-ext4.md) |
| 3 | [About one seed in 280 failed the simulation](simulation-fails-rare-seeds.md) |
| 3 | [A test of corrupt slices panicked in one run of 128, which made CI refuse a submission](slice-test-fails-at-random.md) |
| 3 | [A move, append, lock or publish starved beside busy writers](slow-writer-starves.md) |
| 3 | [Smaller faults of the commands: a blocked `get`, a snapshot limit, `mv` of a symlink, long paths and huge files](small-faults-of-commands.md) |
| 3 | [SQLite got an I/O error beside an idle local reader of its database](sqlite-fails-beside-an-idle-reader.md) |
| 3 | [Three storage tests checked looser bounds than they once did](storage-tests-with-relaxed-bounds.md) |
| 3 | [A task lost its ignored signals, and a killed task its output](task-loses-signals-and-output.md) |
| 3 | [`pumalo run` failed if it started during a reload of the peer](task-start-fails-during-a-reload.md) |
| 3 | [Tests failed on a busy host with "1 peers on distinct machines are reachable"](tests-give-up-after-one-second.md) |
| 3 | [1,000 peers on one machine completed no shot load](thousand-peers-collapse.md) |
| 3 | [A bucket stayed unproven for good after all of its holders had returned](bucket-stays-unproven-after-holders-return.md) |
| 3 | [The set-up of two archive scenarios depended on placement](archive-scenario-needs-a-placement.md) |
| 3 | [A peer that had just started took live neighbors for absent, and refused a drain](starting-peer-suspects-live-neighbors.md) |
| 3 | [`publish` and `import` uploaded everything if their peer had not yet read the quota](transfer-misses-a-new-quota.md) |
| 3 | [`publish` and `import` uploaded everything before a quota refused it](transfer-uploads-past-quota.md) |
| 3 | [`import` and `export` counted the bytes of unchanged files as written](unchanged-bytes-count-as-written.md) |
| 3 | [A slow batcher of a directory with many writers is not replaced](slow-batcher-is-not-replaced.md) |
| 3 | [An unlock, the `close` of a locked file and `F_GETLK` got `EIO` in a short outage of the ring](unlock-fails-in-a-short-outage.md) |
| 3 | [Fault tests passed without their faults, and two had been loosened](weakened-fault-tests.md) |
| 3 | [Witnesses that returned at new addresses did not unblock a running majority](witnesses-at-new-addresses-block-ring.md) |
