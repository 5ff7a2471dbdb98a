package main

import (
	"cmp"
	"errors"
	"io"
	"path/filepath"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/client/backup"
	"github.com/pumalo/pumalo/internal/backup/repository"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

func init() { registerCommand(groupOperation, newBackupCommand) }

type backupJSON struct {
	ID            string             `json:"id"`
	Time          time.Time          `json:"time"`
	Path          jsonName           `json:"path"`
	CommitIndex   client.CommitIndex `json:"commit_index"`
	FileCount     int64              `json:"file_count"`
	Snapshots     []string           `json:"snapshots"`
	AddedBytes    int64              `json:"added_bytes"`
	LostFileCount int64              `json:"lost_file_count"`
}

func newBackupJSON(info backup.Info) backupJSON {
	return backupJSON{info.ID, info.Time, jsonName(info.Path), info.CommitIndex, info.FileCount, append([]string{}, info.Snapshots...), info.AddedBytes, info.LostFileCount}
}

type damageJSON struct {
	DamagedObjects   []string          `json:"damaged_objects"`
	DamagedFileCount int64             `json:"damaged_file_count"`
	DamagedFiles     []damagedFileJSON `json:"damaged_files"`
}

type damagedFileJSON struct {
	Backup   string   `json:"backup"`
	Snapshot string   `json:"snapshot,omitempty"`
	Path     jsonName `json:"path"`
	Cause    string   `json:"cause"`
}

// findDamage reports whether an operation that returned err has a result.
func findDamage(err error) (value damageJSON, hasResult bool) {
	damage, isDamage := errors.AsType[*backup.DamageError](err)
	if !isDamage {
		damage = &backup.DamageError{}
	}
	return damageJSON{append([]string{}, damage.Objects...), damage.FileCount, sliceutil.Map(damage.Files, func(file backup.DamagedFile) damagedFileJSON {
		return damagedFileJSON{file.Backup, file.Snapshot, jsonName(file.Path), file.Cause}
	})}, err == nil || isDamage
}

// addDestinationHint replaces the next steps that would refer to the cluster.
func addDestinationHint(err error) error {
	switch errkind.Of(err) {
	case errkind.Corrupt:
		return addHint(err, "`pumalo backup verify --json` lists the damage. Put the damaged objects back from a copy, or else delete them and run `pumalo backup create --rescan`.")
	case errkind.NoSpace:
		return addHint(err, "Earlier backups are intact. Free some space, and repeat the command to resume it. `pumalo backup prune` removes old backups.")
	case errkind.WouldBlock, errkind.LockLost:
		return addHint(err, "Repeat the command later.")
	case errkind.Stale, errkind.OutcomeUnknown:
		return addHint(err, "Repeat the command to resume it.")
	}
	return err
}

func newBackupCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "backup",
		Short: "Keep encrypted backups outside the cluster, and restore them",
		Long: `A backup is the tree, or one directory, at one commit, with its snapshots, owners, modes, times, attributes, ACLs,
links, holes, quotas and save rules. A restore needs only the destination and the key file.

DESTINATION is a directory, or s3://BUCKET/PREFIX. S3 takes its settings from AWS_ENDPOINT_URL, AWS_REGION,
AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or from the files in ~/.aws. Create and restore are for root. The other
commands need no cluster.`,
		Example: "  pumalo backup create s3://studio-backups/pumalo --key-file /etc/pumalo/backup.key\n  pumalo backup restore s3://studio-backups/pumalo / --key-file backup.key",
	}
	command.AddCommand(newBackupCreateCommand(env), newBackupListCommand(env), newBackupVerifyCommand(env), newBackupRestoreCommand(env), newBackupPruneCommand(env))
	return command
}

// setBackupAction gives command, whose first argument is the destination, the common flags. run must stop status before it prints.
func setBackupAction(env *environment, command *cobra.Command, run func(destination backup.Destination, arguments []string, status *progress) error) {
	keyFile := command.Flags().String("key-file", "", "the `file` with the destination's key (required)")
	env.addJSONFlag(command)
	command.RunE = func(_ *cobra.Command, arguments []string) error {
		if *keyFile == "" {
			return newUsageError("--key-file is required")
		}
		status := env.startProgress("backup " + command.Name())
		defer status.stop()
		return addDestinationHint(run(backup.Destination{Name: arguments[0], KeyFile: *keyFile}, arguments[1:], status))
	}
}

func (p *progress) addFilesAndBytes(fileCount, byteCount int64) {
	p.addFiles(fileCount)
	p.addBytes(byteCount)
}

// checkOutsideMounts fails if localPath, which need not exist, would be lost with a cluster.
func checkOutsideMounts(description, localPath string) error {
	table, _, err := loadMountTable()
	if err != nil {
		return err
	}
	absolutePath, err := filepath.Abs(localPath)
	if _, _, isInMount := table.FindMount(absolutePath); isInMount {
		return newUsageError("the %s %q is in a Pumalo mount, and would be lost with its cluster", description, localPath)
	}
	return err
}

func newBackupCreateCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "create DESTINATION --key-file FILE",
		Short: "Back up the tree, or one directory",
		Long: `Create reads and stores only what DESTINATION lacks, so the same command resumes an interrupted backup. It makes a
new DESTINATION, and the key file if that is new too. Keep a copy of the key at another site: without it nothing can be
restored.`,
		Example: "  pumalo backup create /mnt/offsite/pumalo --key-file /etc/pumalo/backup.key\n  pumalo backup create s3://archive/show-a --path /shows/a --key-file show-a.key",
		Args:    requireArguments(1, 1),
	}
	pathArgument := command.Flags().String("path", "", "back up only this `directory`")
	shouldRescan := command.Flags().Bool("rescan", false, "rely on no earlier backup, and store again whatever the destination has lost")
	setBackupAction(env, command, func(destination backup.Destination, _ []string, status *progress) error {
		if command.Flags().Changed("path") && *pathArgument == "" {
			return newUsageError("--path is empty; omit it for a backup of the whole tree")
		}
		err := checkOutsideMounts("key file", destination.KeyFile)
		if err == nil && repository.IsDirectory(destination.Name) {
			err = checkOutsideMounts("destination", destination.Name)
		}
		if err != nil {
			return err
		}
		options := backup.CreateOptions{Rescan: *shouldRescan, OnProgress: status.addFilesAndBytes, OnNewKey: func() {
			printLine(env.stderr, "Created the key file %s. Keep a copy at another site: without it nothing can be restored.", formatName(destination.KeyFile))
		}}
		var peer *client.Client
		if *pathArgument == "" {
			peer, err = env.connect(command.Context())
		} else {
			peer, options.Path, err = env.connectToPath(command.Context(), *pathArgument)
		}
		if err != nil {
			return err
		}
		info, err := backup.Create(command.Context(), peer, destination, options)
		damage, hasResult := findDamage(err)
		if status.stop(); !hasResult {
			return err
		}
		return cmp.Or(env.printResult(struct {
			backupJSON
			damageJSON
		}{newBackupJSON(info), damage}, func(output io.Writer) {
			printLine(output, "Backup %s has %s at @%d: %d files and %d snapshots. It added %s.",
				info.ID, formatName(info.Path), info.CommitIndex, info.FileCount, len(info.Snapshots), formatSize(info.AddedBytes))
		}), describeLostFiles(err))
	})
	return command
}

// describeLostFiles keeps the hint for a damaged destination from being added to err, which may be nil.
func describeLostFiles(err error) error {
	if err == nil {
		return nil
	}
	return addHint(errors.New(err.Error()), "Run `pumalo fsck`, and restore those files from an earlier backup.")
}

func printBackups(output io.Writer, backups []backup.Info) {
	printLine(output, "ID\tTIME\tPATH\tFILES\tLOST\tSNAPSHOTS\tADDED")
	for _, info := range backups {
		printLine(output, "%s\t%s\t%s\t%d\t%d\t%d\t%s", info.ID, formatTime(info.Time), formatName(info.Path), info.FileCount, info.LostFileCount,
			len(info.Snapshots), formatSize(info.AddedBytes))
	}
}

func newBackupListCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "list DESTINATION --key-file FILE",
		Short:   "List the backups at a destination, oldest first",
		Example: "  pumalo backup list /mnt/offsite/pumalo --key-file /etc/pumalo/backup.key",
		Args:    requireArguments(1, 1),
	}
	setBackupAction(env, command, func(destination backup.Destination, _ []string, status *progress) error {
		backups, err := backup.List(command.Context(), destination)
		if status.stop(); err != nil && len(backups) == 0 {
			return err
		}
		return cmp.Or(env.printResult(sliceutil.Map(backups, newBackupJSON), func(output io.Writer) { printBackups(output, backups) }), err)
	})
	return command
}

func newBackupVerifyCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "verify DESTINATION --key-file FILE",
		Short: "Read a whole destination, and name the files that could not be restored",
		Long: `Verify reads and authenticates every byte of DESTINATION, and checks that each backup has all of its blocks. It exits
with 1 if anything is missing or corrupt. --json lists up to 10,000 of the affected files.`,
		Example: "  pumalo backup verify /mnt/offsite/pumalo --key-file /etc/pumalo/backup.key",
		Args:    requireArguments(1, 1),
	}
	setBackupAction(env, command, func(destination backup.Destination, _ []string, status *progress) error {
		result, err := backup.Verify(command.Context(), destination, status.addFilesAndBytes)
		damage, hasResult := findDamage(err)
		if status.stop(); !hasResult {
			return err
		}
		return cmp.Or(env.printResult(struct {
			IntactBackups  []string `json:"intact_backups"`
			DamagedBackups []string `json:"damaged_backups"`
			Bytes          int64    `json:"bytes"`
			damageJSON
		}{append([]string{}, result.Intact...), append([]string{}, result.Damaged...), result.ByteCount, damage}, func(output io.Writer) {
			printLine(output, "Read %s. %d backups are intact, and %d damaged.", formatSize(result.ByteCount), len(result.Intact), len(result.Damaged))
		}), err)
	})
	return command
}

func newBackupPruneCommand(env *environment) *cobra.Command {
	var options backup.PruneOptions
	command := &cobra.Command{
		Use:   "prune DESTINATION --keep-last N --key-file FILE",
		Short: "Remove old backups, and free their space",
		Long: `Prune keeps the N newest backups of each path, and removes the others and the remains of interrupted backups. It
never runs beside another command on DESTINATION, and removes nothing if a backup that would stay lacks a pack. The
same command resumes an interrupted prune.`,
		Example: "  pumalo backup prune /mnt/offsite/pumalo --keep-last 30 --key-file /etc/pumalo/backup.key",
		Args:    requireArguments(1, 1),
	}
	command.Flags().IntVar(&options.KeepLast, "keep-last", 0, "the `number` of backups to keep of each path (required)")
	command.Flags().BoolVar(&options.DryRun, "dry-run", false, "only show which backups would be removed")
	setBackupAction(env, command, func(destination backup.Destination, _ []string, status *progress) error {
		if options.KeepLast < 1 {
			return newUsageError("--keep-last is required, and must be at least 1")
		}
		options.OnProgress = status.addFilesAndBytes
		options.Peer, _ = env.connect(command.Context()) // A prune needs no cluster.
		result, err := backup.Prune(command.Context(), destination, options)
		if status.stop(); err != nil {
			return err
		}
		return env.printResult(struct {
			Removed        []backupJSON `json:"removed"`
			Kept           []backupJSON `json:"kept"`
			FreedBytes     int64        `json:"freed_bytes"`
			RemainingBytes int64        `json:"remaining_bytes"`
		}{sliceutil.Map(result.Removed, newBackupJSON), sliceutil.Map(result.Kept, newBackupJSON), result.FreedBytes, result.RemainingBytes}, func(output io.Writer) {
			if !options.DryRun {
				printLine(output, "Removed %d backups and freed %s. %d backups remain, in %s.", len(result.Removed), formatSize(result.FreedBytes), len(result.Kept), formatSize(result.RemainingBytes))
			} else if printLine(output, "The prune would keep %d backups, and remove %d.", len(result.Kept), len(result.Removed)); len(result.Removed) > 0 {
				printBackups(output, result.Removed)
			}
		})
	})
	return command
}
