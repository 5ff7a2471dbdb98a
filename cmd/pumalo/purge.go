package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

func init() { registerCommand(groupControl, newPurgeCommand) }

// maxPrintedPaths limits each list of paths in text output.
const maxPrintedPaths = 20

type purgeJSON struct {
	IsPurged           bool                `json:"is_purged"`
	Paths              []jsonName          `json:"paths"`
	KeptPaths          []jsonName          `json:"kept_paths"`
	OutsidePaths       []jsonName          `json:"outside_paths"`
	RelatedPaths       []jsonName          `json:"related_paths"`
	KeptConflictPaths  []jsonName          `json:"kept_conflict_paths"`
	Snapshots          []jsonName          `json:"snapshots"`
	FileCount          int64               `json:"file_count"`
	DirectoryCount     int64               `json:"directory_count"`
	CurrentCount       int64               `json:"current_count"`
	VersionCount       int64               `json:"version_count"`
	RecentVersionCount int64               `json:"recent_version_count"`
	ConflictCount      int64               `json:"conflict_count"`
	Bytes              int64               `json:"bytes"`
	SharingFiles       []sharingFileJSON   `json:"sharing_files"`
	UnsavedCopyCount   int64               `json:"unsaved_copy_count"`
	PeerCount          int64               `json:"peer_count"`
	FailedPeerCount    int64               `json:"failed_peer_count"`
	DeletedBytes       int64               `json:"deleted_bytes"`
	Backups            []purgedBackupsJSON `json:"backups"`
}

type purgedBackupsJSON struct {
	Destination jsonName `json:"destination"`
	IDs         []string `json:"ids"`
}

type sharingFileJSON struct {
	Path      jsonName         `json:"path"`
	VersionID client.VersionID `json:"version_id"`
}

func newPurgeJSON(result client.PurgeResult, isPurged bool) purgeJSON {
	convertName := func(name string) jsonName { return jsonName(name) }
	return purgeJSON{
		isPurged, sliceutil.Map(result.Paths, convertName), sliceutil.Map(result.KeptPaths, convertName),
		sliceutil.Map(result.OutsidePaths, convertName), sliceutil.Map(result.RelatedPaths, convertName),
		sliceutil.Map(result.KeptConflictPaths, convertName), sliceutil.Map(result.Snapshots, convertName),
		result.FileCount, result.DirectoryCount, result.CurrentCount, result.VersionCount, result.RecentVersionCount, result.ConflictCount, result.ByteCount,
		sliceutil.Map(result.SharingFiles, func(file client.SharingFile) sharingFileJSON {
			return sharingFileJSON{jsonName(file.Path), file.Version}
		}),
		result.UnsavedCopyCount, result.PeerCount, result.FailedPeerCount, result.DeletedBytes,
		sliceutil.Map(result.BackupDestinations, func(destination client.BackupDestination) purgedBackupsJSON {
			return purgedBackupsJSON{jsonName(destination.Name), append([]string{}, destination.BackupIDs...)}
		}),
	}
}

type purgeFlags struct {
	client.PurgeOptions
	isConfirmed, isDryRun bool
}

func newPurgeCommand(env *environment) *cobra.Command {
	var flags purgeFlags
	command := &cobra.Command{
		Use:   "purge PATH",
		Short: "Remove a path and all of its versions, for good",
		Long: `Purge removes PATH from the current tree, history, snapshots and conflicts, and erases its bytes from every peer.
An absent peer erases them when it returns. It shows what it will remove, and asks first. It is for root, and is
recorded in ` + "`pumalo audit`" + `.

For a file, it covers every file that has had that path, under all of its names, and the backups NAME~, NAME.blend@
and NAME.blend1. It lists editors' other swap and backup files. For a directory, it covers what is or was below it,
unless that has or had a path outside. Copies under other paths stay, and are listed afterwards.

Every peer empties its read cache and rewrites its store, so purge a directory rather than each of its files.`,
		Example: "  pumalo purge /shows/a/leaked.mov --dry-run\n  pumalo purge /shows/a/runaway --accept-data-loss --yes",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			return runPurge(command.Context(), env, arguments[0], flags)
		},
	}
	command.Flags().BoolVar(&flags.isConfirmed, "yes", false, "do not ask")
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "only show what would be removed")
	command.Flags().BoolVar(&flags.AcceptDataLoss, "accept-data-loss", false, "also remove the versions that were current in the last 24 hours")
	env.addJSONFlag(command)
	return command
}

func runPurge(ctx context.Context, env *environment, argument string, flags purgeFlags) error {
	peer, treePath, err := env.connectToPath(ctx, argument)
	if err != nil {
		return err
	}
	status := env.startProgress("Finding the versions")
	plan, err := peer.PlanPurge(ctx, treePath)
	if status.stop(); err != nil {
		return err
	}
	if flags.isDryRun {
		return env.printResult(newPurgeJSON(client.PurgeResult{PurgePlan: plan}, false), func(output io.Writer) { printPurgePlan(output, plan) })
	}
	if printPurgePlan(env.stderr, plan); plan.RecentVersionCount > 0 && !flags.AcceptDataLoss {
		return addHint(errkind.NotPermitted.Errorf("nothing was removed: %d of the versions were current in the last 24 hours", plan.RecentVersionCount),
			"Add --accept-data-loss to remove them too.")
	}
	if !flags.isConfirmed && !askConfirmation(ctx, env, "This cannot be undone. Type yes to purge: ") {
		return addHint(errkind.Canceled.Errorf("nothing was removed: the purge was not confirmed"), "In a script, add --yes.")
	}
	status, flags.ConfirmedIndex = env.startProgress("Erasing"), plan.CommitIndex
	result, err := peer.Purge(ctx, treePath, flags.PurgeOptions)
	if status.stop(); errkind.Of(err) == errkind.OutcomeUnknown {
		return addHint(err, "Repeat the purge to finish it. `pumalo gc --last` shows why a collection failed.")
	} else if errors.Is(err, client.ErrStale) {
		return addHint(err, "Repeat the purge to see what it would remove now.")
	} else if err != nil {
		return err
	}
	if err := env.printResult(newPurgeJSON(result, true), func(output io.Writer) { printPurgeResult(output, result) }); err != nil || result.UnsavedCopyCount == 0 {
		return err
	}
	return addHint(fmt.Errorf("%d copies of purged blocks remain, because a file that is open for writing has them too, or another ring has stored them", result.UnsavedCopyCount),
		"Repeat the purge once that program has closed the file.")
}

// askConfirmation reports whether the next line of the standard input is "yes".
func askConfirmation(ctx context.Context, env *environment, prompt string) bool {
	_, _ = io.WriteString(env.stderr, prompt)
	answers := make(chan string, 1)
	go func() {
		line, _ := bufio.NewReader(env.stdin).ReadString('\n')
		answers <- line
	}()
	var answer string
	select {
	case answer = <-answers:
	case <-ctx.Done():
	}
	if !strings.HasSuffix(answer, "\n") {
		printLine(env.stderr, "")
	}
	return strings.EqualFold(strings.TrimSpace(answer), "yes")
}

func printPurgePlan(output io.Writer, plan client.PurgePlan) {
	if plan.VersionCount+plan.ConflictCount+plan.CurrentCount == 0 {
		printLine(output, "The path has no version to remove. The purge is recorded, and repeats the erasure.")
	} else {
		printLine(output, "The purge removes %d versions of %d files and %d directories, and %d conflicts: %s. The current tree loses %d names.",
			plan.VersionCount, plan.FileCount, plan.DirectoryCount, plan.ConflictCount, formatSize(plan.ByteCount), plan.CurrentCount)
	}
	printNames(output, "", plan.Paths)
	printNames(output, "It changes these snapshots:", plan.Snapshots)
	printNames(output, "It keeps the content and history of these, because they have or had a path outside:", plan.KeptPaths)
	printNames(output, "To remove them, purge those paths too:", plan.OutsidePaths)
	printNames(output, "It keeps these swap, backup and temporary files, whose history may have the content; purge them too:", plan.RelatedPaths)
	printNames(output, "It keeps the conflicts at these paths, which may have the content, because it keeps a later save of their file:", plan.KeptConflictPaths)
	for _, destination := range plan.BackupDestinations {
		printLine(output, "The backups at %s may keep the content, until a new one is made and `pumalo backup prune` removes these:", formatName(destination.Name))
		printNames(output, "", append(destination.BackupIDs, "any interrupted backup"))
	}
}

func printPurgeResult(output io.Writer, result client.PurgeResult) {
	printLine(output, "Purged %d versions and %d conflicts. %d peers have erased them, and deleted %s of block copies. Any other peer does so when it is back.",
		result.VersionCount, result.ConflictCount, result.PeerCount-result.FailedPeerCount, formatSize(result.DeletedBytes))
	printNames(output, "These files still have some of the same bytes, now or in their history:", sliceutil.Map(result.SharingFiles, func(file client.SharingFile) string {
		if file.Path == "" {
			return "/.pumalo/versions/" + file.Version.String()
		}
		return file.Path
	}))
}

func printNames(output io.Writer, heading string, names []string) {
	if heading != "" && len(names) > 0 {
		printLine(output, "%s", heading)
	}
	for _, name := range names[:min(len(names), maxPrintedPaths)] {
		printLine(output, "  %s", formatName(name))
	}
	if len(names) > maxPrintedPaths {
		printLine(output, "  and more, which --json lists")
	}
}
