package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

const resumeHelp = `A file that the destination has already, with the same content and modification time, is not copied, so repeating
the command resumes it. A file that differs there is reported and left as it is, unless --overwrite is given.
If an entry is left out, the rest is still copied and the exit code is 1. --delete acts after the copy, and only if
the whole source could be read.`

const (
	baseFlagUsage     = "refuse to replace a file that changed after that time, commit index or snapshot"
	staleTransferHint = "Move your copy aside, fetch the current version with `pumalo get`, and merge them. --base now replaces whatever is current."
)

type transferJSON struct {
	plannedPaths
	CommitIndex       client.CommitIndex `json:"commit_index"`
	WrittenCount      int64              `json:"written_count"`
	UnchangedCount    int64              `json:"unchanged_count"`
	SkippedCount      int64              `json:"skipped_count"`
	ByteCount         int64              `json:"byte_count"`
	DroppedXattrCount int64              `json:"dropped_xattr_count"`
	DeletedCount      int64              `json:"deleted_count"`
}

// plannedPaths are those that a dry run would change.
type plannedPaths struct {
	WrittenPaths []jsonName `json:"written_paths,omitzero"`
	DeletedPaths []jsonName `json:"deleted_paths,omitzero"`
}

type transferFlags struct{ shouldOverwrite, shouldDelete, isDryRun bool }

func (f *transferFlags) register(command *cobra.Command, overwriteUsage, deleteUsage string) {
	command.Flags().BoolVar(&f.shouldOverwrite, "overwrite", false, overwriteUsage)
	command.Flags().BoolVar(&f.shouldDelete, "delete", false, deleteUsage)
	command.Flags().BoolVarP(&f.isDryRun, "dry-run", "n", false, "list what would be written and deleted, and change nothing")
}

// runTransfer shows the progress and the result of a publish, import or export.
func runTransfer(env *environment, verb string, flags transferFlags, run func(client.TransferOptions) (client.TransferResult, error)) error {
	status, hasConflicts, linePrefix := env.startProgress(verb), false, ""
	if _, isTerminal := getTerminalWidth(env.stderr); isTerminal {
		linePrefix = eraseLine
	}
	hasStaleFiles := false
	options := client.TransferOptions{
		Overwrite: flags.shouldOverwrite, Delete: flags.shouldDelete, DryRun: flags.isDryRun,
		OnProgress: func(fileCount, byteCount int64) {
			status.addFiles(fileCount)
			status.addBytes(byteCount)
		},
		OnSkip: func(relativePath string, err error) {
			hasConflicts = hasConflicts || errors.Is(err, client.ErrExists)
			hasStaleFiles = hasStaleFiles || errors.Is(err, client.ErrStale)
			printLine(env.stderr, "%sleft out %s: %s", linePrefix, formatName(relativePath), sanitizeText(err.Error()))
		},
	}
	var planned plannedPaths
	if flags.isDryRun {
		planned = plannedPaths{[]jsonName{}, []jsonName{}}
		newLister := func(action string, paths *[]jsonName) func(string) {
			return func(relativePath string) {
				if env.isJSON {
					*paths = append(*paths, jsonName(relativePath))
					return
				}
				_, _ = io.WriteString(env.stderr, linePrefix)
				printLine(env.stdout, "would %s %s", action, formatName(relativePath))
			}
		}
		options.OnWrite, options.OnDelete = newLister("write", &planned.WrittenPaths), newLister("delete", &planned.DeletedPaths)
	}
	result, err := run(options)
	if status.stop(); err != nil && !errors.Is(err, client.ErrIncomplete) {
		return err
	}
	if result.DroppedXattrCount > 0 {
		printLine(env.stderr, "warning: %d entries have ACLs or extended attributes that the destination cannot store", result.DroppedXattrCount)
	}
	switch {
	case hasConflicts && !flags.shouldOverwrite:
		err = addHint(err, "Pass --overwrite to replace the files that differ.")
	case hasStaleFiles && flags.shouldDelete:
		err = addHint(err, "The source has not seen those versions. Export them to it, or pass --base WHEN to replace and delete what the tree had then.")
	case hasStaleFiles:
		err = addHint(err, staleTransferHint)
	}
	slices.Sort(planned.WrittenPaths)
	slices.Sort(planned.DeletedPaths)
	value := transferJSON{planned, result.CommitIndex, result.WrittenCount, result.UnchangedCount, result.SkippedCount, result.ByteCount, result.DroppedXattrCount, result.DeletedCount}
	return cmp.Or(env.printResult(value, func(output io.Writer) {
		summary := fmt.Sprintf("%s: %d written (%s), %d unchanged", verb, result.WrittenCount, formatSize(result.ByteCount), result.UnchangedCount)
		if flags.shouldDelete {
			summary += fmt.Sprintf(", %d deleted", result.DeletedCount)
		}
		if result.CommitIndex != 0 {
			summary += fmt.Sprintf(", commit @%d", result.CommitIndex)
		}
		if flags.isDryRun {
			summary += "; a dry run, which has changed nothing"
		}
		printLine(output, "%s", summary)
	}), err)
}
