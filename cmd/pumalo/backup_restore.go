package main

import (
	"cmp"
	"io"
	"path"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/client/backup"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

type backupRestoreJSON struct {
	Backup           backupJSON            `json:"backup"`
	Path             jsonName              `json:"path"`
	CommitIndex      client.CommitIndex    `json:"commit_index"`
	IsResumed        bool                  `json:"is_resumed"`
	FileCount        int64                 `json:"file_count"`
	Snapshots        []string              `json:"snapshots"`
	SkippedSnapshots []skippedSnapshotJSON `json:"skipped_snapshots"`
	QuotaCount       int64                 `json:"quota_count"`
	HasSetSaveRules  bool                  `json:"has_set_save_rules"`
	damageJSON
}

type skippedSnapshotJSON struct {
	Name   string `json:"name"`
	Reason string `json:"reason"`
}

func newBackupRestoreCommand(env *environment) *cobra.Command {
	var options backup.RestoreOptions
	command := &cobra.Command{
		Use:   "restore DESTINATION PATH --key-file FILE",
		Short: "Restore a backup into any cluster, overwriting nothing",
		Long: `Restore makes PATH, which must be unused or an empty directory, the directory that was backed up. In a new cluster
PATH can be /. Only root can enter PATH until it is complete, and the same command resumes an interrupted restore.

Snapshots and quotas are restored for PATH, and save rules with the whole tree. Those that the cluster has already stay.
If some files are damaged, it restores the others, names them, and exits with 1.`,
		Example: "  pumalo backup restore s3://studio-backups/pumalo / --key-file backup.key\n" +
			"  pumalo backup restore /mnt/offsite/pumalo /recovered --include /shows/a/sh010 --key-file /etc/pumalo/backup.key",
		Args: requireArguments(2, 2),
	}
	command.Flags().StringVar(&options.ID, "backup", "", "the `ID` of the backup (default the newest)")
	command.Flags().StringArrayVar(&options.Include, "include", nil, "restore only this `path` of the backed-up tree, with its parents and without snapshots; may be repeated")
	command.Flags().BoolVar(&options.SkipSnapshots, "no-snapshots", false, "restore no snapshot")
	setBackupAction(env, command, func(destination backup.Destination, arguments []string, status *progress) error {
		if command.Flags().Changed("backup") && options.ID == "" || slices.Contains(options.Include, "") {
			return newUsageError("--backup or --include is empty")
		}
		peer, treePath, err := env.connectToPath(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		if options.Include, err = translateIncludedPaths(options.Include); err != nil {
			return err
		}
		options.OnProgress = status.addFilesAndBytes
		result, err := backup.Restore(command.Context(), peer, destination, treePath, options)
		damage, hasResult := findDamage(err)
		if status.stop(); !hasResult {
			return err
		}
		value := backupRestoreJSON{newBackupJSON(result.Backup), jsonName(result.Path), result.CommitIndex, result.IsResumed, result.FileCount, append([]string{}, result.Snapshots...),
			sliceutil.Map(result.SkippedSnapshots, func(skipped backup.SkippedSnapshot) skippedSnapshotJSON { return skippedSnapshotJSON(skipped) }),
			result.QuotaCount, result.HasSetSaveRules, damage}
		return cmp.Or(env.printResult(value, func(output io.Writer) { printBackupRestore(output, result) }), err)
	})
	return command
}

// translateIncludedPaths turns those that lead into a mount into paths of its tree. They need not exist.
func translateIncludedPaths(arguments []string) ([]string, error) {
	table, _, err := loadMountTable()
	return sliceutil.Map(arguments, func(argument string) string {
		if _, treePath, isInMount := table.FindMount(argument); isInMount && path.IsAbs(argument) {
			return "/" + treePath
		}
		return argument
	}), err
}

func printBackupRestore(output io.Writer, result backup.RestoreResult) {
	printLine(output, "Restored %s as of %s, from backup %s, to %s as @%d: %d files, %d snapshots and %d quotas.", formatName(result.Backup.Path),
		formatTime(result.Backup.Time), result.Backup.ID, formatName(result.Path), result.CommitIndex, result.FileCount, len(result.Snapshots), result.QuotaCount)
	if result.HasSetSaveRules {
		printLine(output, "The save rules are those of the backup.")
	}
	for _, skipped := range result.SkippedSnapshots {
		printLine(output, "Skipped snapshot %s: %s.", formatName(skipped.Name), sanitizeText(skipped.Reason))
	}
}
