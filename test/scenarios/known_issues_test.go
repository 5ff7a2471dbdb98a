package scenarios

// knownIssues has the file in journal/bugs of each scenario that is expected to fail.
var knownIssues = map[string]string{
	"caveats/locks_on_a_directory_have_one_holder":                                      "directory-locks-are-local",
	"directory_modes/remote_chmod_opens_a_directory_beside_other_readers":               "opened-directory-briefly-refuses",
	"guarded_files/append_above_the_join_limit_is_one_version":                          "huge-append-is-split",
	"guarded_files/appends_after_a_first_truncation_are_committed":                      "appends-after-a-truncation-wait",
	"guarded_files/appends_after_a_truncating_open_are_committed":                       "appends-after-a-truncation-wait",
	"job_outputs/copies_from_two_workstations_leave_a_log_whole":                        "concurrent-copies-empty-a-log",
	"job_outputs/log_of_a_child_is_committed_after_the_copy_of_its_parent":              "log-of-a-child-waits-after-a-copy",
	"kernel_caches/follower_reads_the_saved_lines_of_a_cached_and_a_remote_appender":    "follower-misreads-cached-appends",
	"kernel_caches/followers_that_precede_a_local_appender_read_no_zeros":               "early-reader-can-copy-a-padded-page",
	"kernel_caches/writes_survive_beside_a_mapper_of_their_page":                        "mapping-undoes-a-write-to-its-page",
	"lock_calls/readers_that_hold_another_range_do_not_starve_a_writer":                 "readers-of-another-range-starve-a-writer",
	"lock_limits/expired_lock_fences_an_append_to_an_open_log":                          "some-changes-outlive-a-lost-lock",
	"lock_limits/mapping_of_a_writable_descriptor_mixes_no_versions_after_a_lock":       "writable-mapping-mixes-versions",
	"lock_limits/sqlite_commit_without_a_journal_file_survives_a_kill":                  "sqlite-commit-without-a-journal-is-lost",
	"lock_threads/unlock_saves_the_write_of_a_worker":                                   "unlock-by-threads-saves-no-other-file",
	"mappings/killed_mapper_publishes_nothing_without_a_pidfd":                          "killed-mapper-on-older-kernels",
	"mappings/killed_mapper_publishes_nothing_without_an_exit_status":                   "killed-mapper-on-older-kernels",
	"purges/purge_removes_the_conflict_of_a_renamed_file_whose_name_an_older_file_took": "purge-keeps-the-conflict-of-a-renamed-file",
	"ring_recovery/half_of_the_peers_that_missed_a_restore_see_later_commits":           "restore-is-unknown-to-most-peers",
	"trial_rings/purge_erases_content_that_a_trial_ring_has_stored_too":                 "purge-keeps-blocks-of-another-ring",
	"waiting_changes/call_in_progress_gets_enotconn_when_its_peer_is_killed":            "waiting-call-gets-econnaborted",
	"workflows/usage_stays_with_the_author_after_a_chmod":                               "du-charges-the-last-chmod",
	"writes/bind_mounted_file_is_current_right_after_its_reader_has_read_it":            "bind-mounted-file-is-outdated",
}
