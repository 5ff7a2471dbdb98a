package scenarios

// knownIssues has the file in journal/bugs of each scenario that is expected to fail.
var knownIssues = map[string]string{
	"caveats/locks_on_a_directory_have_one_holder":                                     "directory-locks-are-local",
	"guarded_files/appends_after_a_first_truncation_are_committed":                     "appends-after-a-truncation-wait",
	"guarded_files/appends_after_a_truncating_open_are_committed":                      "appends-after-a-truncation-wait",
	"guarded_files/next_local_holder_reads_what_it_saves_onto":                         "successor-reads-a-killed-holders-bytes",
	"guarded_files/unlock_saves_a_guarded_file_of_a_process_with_an_idle_thread":       "unlock-by-threads-saves-no-other-file",
	"plain_use/parent_after_a_remote_move_and_its_own_rename":                          "parent-is-old-after-own-rename",
	"purges/purge_keeps_a_file_that_moved_out_and_was_saved_during_its_prompt":         "purge-removes-a-path-that-moved-during-its-prompt",
	"purges/purge_keeps_the_conflict_of_a_file_that_was_saved_by_rename_and_moved_out": "purge-removes-conflicts-of-kept-files",
	"purges/purge_keeps_the_conflict_of_a_file_whose_backup_moved_in":                  "purge-removes-conflicts-of-kept-files",
	"purges/purge_keeps_the_conflict_of_a_file_whose_history_it_keeps":                 "purge-removes-conflicts-of-kept-files",
	"writes/bind_mounted_file_is_current_while_its_reader_has_it_open":                 "bind-mounted-file-is-outdated",
}
