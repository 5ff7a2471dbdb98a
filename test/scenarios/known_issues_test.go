package scenarios

// knownIssues has the file in journal/bugs of each scenario that is expected to fail.
var knownIssues = map[string]string{
	"caveats/locks_on_a_directory_have_one_holder":                                     "directory-locks-are-local",
	"guarded_files/appends_after_a_first_truncation_are_committed":                     "appends-after-a-truncation-wait",
	"guarded_files/appends_after_a_truncating_open_are_committed":                      "appends-after-a-truncation-wait",
	"guarded_files/next_local_holder_reads_what_it_saves_onto":                         "successor-reads-a-killed-holders-bytes",
	"guarded_files/unlock_saves_a_guarded_file_of_a_process_with_an_idle_thread":       "unlock-by-threads-saves-no-other-file",
	"plain_use/inner_parent_after_a_remote_move_and_a_local_move_of_a_file":            "parent-path-is-stale-after-renames",
	"plain_use/inner_parent_after_a_remote_move_and_a_local_mv":                        "parent-path-is-stale-after-renames",
	"plain_use/inner_parent_during_local_moves":                                        "parent-path-is-stale-after-renames",
	"plain_use/lost_lock_does_not_fence_a_former_opener_of_the_lock_file":              "earlier-opener-inherits-a-lock",
	"plain_use/stale_save_of_another_opener_of_the_lock_file_is_refused":               "earlier-opener-inherits-a-lock",
	"plain_use/unlock_publishes_nothing_of_another_opener_of_the_lock_file":            "earlier-opener-inherits-a-lock",
	"purges/owner_lists_many_removed_files_within_ten_seconds":                         "past-listing-of-removed-files-is-slow",
	"purges/owner_reads_a_deleted_version_after_a_private_file_reuses_its_name":        "private-successor-closes-owners-history",
	"purges/owner_restores_a_file_whose_private_replacement_was_deleted":               "private-successor-closes-owners-history",
	"purges/owner_restores_a_file_whose_replacement_is_in_a_private_trash":             "private-successor-closes-owners-history",
	"purges/purge_keeps_a_file_that_moved_out_and_was_saved_during_its_prompt":         "purge-removes-a-path-that-moved-during-its-prompt",
	"purges/purge_keeps_the_conflict_of_a_file_that_was_saved_by_rename_and_moved_out": "purge-removes-conflicts-of-kept-files",
	"purges/purge_keeps_the_conflict_of_a_file_whose_backup_moved_in":                  "purge-removes-conflicts-of-kept-files",
	"purges/purge_keeps_the_conflict_of_a_file_whose_history_it_keeps":                 "purge-removes-conflicts-of-kept-files",
	"writes/bind_mounted_file_is_current_while_its_reader_has_it_open":                 "bind-mounted-file-is-outdated",
}
