package main

import (
	"cmp"
	"errors"
	"fmt"
	"io"

	"github.com/pumalo/pumalo/client"
)

const resumeHelp = `A file that the destination has already, with the same content and modification time, is not copied, so repeating
the command resumes it. A file that differs there is reported and left as it is, unless --overwrite is given.
Nothing is deleted. If an entry is left out, the rest is still copied and the exit code is 1.`

const (
	baseFlagUsage     = "refuse to replace a file that changed after that time, commit index or snapshot"
	staleTransferHint = "Move your copy aside, fetch the current version with `pumalo get`, and merge them. --base now replaces whatever is current."
)

type transferJSON struct {
	CommitIndex       client.CommitIndex `json:"commit_index"`
	WrittenCount      int64              `json:"written_count"`
	UnchangedCount    int64              `json:"unchanged_count"`
	SkippedCount      int64              `json:"skipped_count"`
	ByteCount         int64              `json:"byte_count"`
	DroppedXattrCount int64              `json:"dropped_xattr_count"`
}

// runTransfer shows the progress and the result of a publish, import or export.
func runTransfer(env *environment, verb string, shouldOverwrite bool, run func(client.TransferOptions) (client.TransferResult, error)) error {
	status, hasConflicts, linePrefix := env.startProgress(verb), false, ""
	if _, isTerminal := getTerminalWidth(env.stderr); isTerminal {
		linePrefix = eraseLine
	}
	hasStaleFiles := false
	result, err := run(client.TransferOptions{
		Overwrite: shouldOverwrite,
		OnProgress: func(fileCount, byteCount int64) {
			status.addFiles(fileCount)
			status.addBytes(byteCount)
		},
		OnSkip: func(relativePath string, err error) {
			hasConflicts = hasConflicts || errors.Is(err, client.ErrExists)
			hasStaleFiles = hasStaleFiles || errors.Is(err, client.ErrStale)
			printLine(env.stderr, "%sleft out %s: %s", linePrefix, formatName(relativePath), sanitizeText(err.Error()))
		},
	})
	if status.stop(); err != nil && !errors.Is(err, client.ErrIncomplete) {
		return err
	}
	if result.DroppedXattrCount > 0 {
		printLine(env.stderr, "warning: %d entries have ACLs or extended attributes that the destination cannot store", result.DroppedXattrCount)
	}
	if hasConflicts && !shouldOverwrite {
		err = addHint(err, "Pass --overwrite to replace the files that differ.")
	} else if hasStaleFiles {
		err = addHint(err, staleTransferHint)
	}
	return cmp.Or(env.printResult(transferJSON(result), func(output io.Writer) {
		summary := fmt.Sprintf("%s: %d written (%s), %d unchanged", verb, result.WrittenCount, formatSize(result.ByteCount), result.UnchangedCount)
		if result.CommitIndex != 0 {
			summary += fmt.Sprintf(", commit @%d", result.CommitIndex)
		}
		printLine(output, "%s", summary)
	}), err)
}
