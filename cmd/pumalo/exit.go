package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/mounttable"
	"github.com/pumalo/pumalo/internal/taskview/launch"
)

// Scripts rely on these numbers.
const (
	exitSuccess        = 0
	exitFailure        = 1
	exitUsage          = 2
	exitStale          = 3
	exitUnavailable    = 4
	exitNotFound       = 5
	exitOutcomeUnknown = 6
	exitInterrupted    = 130
)

const exitCodeHelp = `Exit codes:
  0    success
  1    other failure
  2    usage error
  3    refused: a stale update, or a path that another user has checked out
  4    unavailable; nothing was changed
  5    not found
  6    timeout or lost connection with unknown outcome
  130  interrupted by a signal; a change may have been made`

// outcomes maps an error kind to its exit code and default next step. Every other kind is exitFailure.
var outcomes = map[errkind.Kind]struct {
	exitCode int
	hint     string
}{
	errkind.Stale:          {exitStale, "Read the current version, apply the change to it, and save again. `pumalo log PATH` shows who saved it."},
	errkind.CheckedOut:     {exitStale, "Ask that user to run `pumalo checkin PATH`. Root can add --force."},
	errkind.QuotaExceeded:  {exitFailure, "`pumalo du DIRECTORY` shows what takes the space. Deleted files count until they expire, or root purges them."},
	errkind.Unavailable:    {exitUnavailable, "Run `pumalo status` for the cause, then try again."},
	errkind.Overloaded:     {exitUnavailable, "Try again with fewer concurrent requests. `pumalo top` shows the load."},
	errkind.NotFound:       {exitNotFound, ""},
	errkind.Expired:        {exitNotFound, "Choose a later time, or a name from `pumalo snapshot list`."},
	errkind.OutcomeUnknown: {exitOutcomeUnknown, "The change may have been committed. Check with `pumalo stat PATH` before repeating it."},
	errkind.NoSpace:        {exitFailure, "`pumalo status` shows the free space of the cluster, and `df` that of local disks."},
	errkind.Corrupt:        {exitFailure, "Run `pumalo fsck` to find what is damaged."},
}

// usageError is a command line that cannot be run as typed.
type usageError struct{ error }

func (e *usageError) Unwrap() error { return e.error }

// newUsageError returns an error with exit code 2.
func newUsageError(format string, arguments ...any) error {
	return &usageError{fmt.Errorf(format, arguments...)}
}

type hintedError struct {
	error
	hint string
}

func (e *hintedError) Unwrap() error { return e.error }

// addHint replaces the next step that is printed below err, which may be nil. The exit code is unchanged.
func addHint(err error, format string, arguments ...any) error {
	if err == nil {
		return nil
	}
	return &hintedError{err, fmt.Sprintf(format, arguments...)}
}

// requireArguments accepts from minimum to maximum positional arguments; a negative maximum means any number.
func requireArguments(minimum, maximum int) cobra.PositionalArgs {
	return func(_ *cobra.Command, arguments []string) error {
		switch {
		case len(arguments) < minimum:
			return newUsageError("too few arguments: got %d, expected at least %d", len(arguments), minimum)
		case maximum >= 0 && len(arguments) > maximum:
			return newUsageError("unexpected argument %q: expected at most %d arguments", arguments[maximum], maximum)
		}
		return nil
	}
}

// classifyError returns the exit code and the next step for the failure of command.
func classifyError(ctx context.Context, command *cobra.Command, err error) (exitCode int, hint string) {
	kind := errkind.Of(err)
	outcome, isListed := outcomes[kind]
	exitCode, hint = outcome.exitCode, outcome.hint
	_, isUsageError := errors.AsType[*usageError](err)
	switch {
	case isUsageError, errors.As(err, new(mounttable.UsageError)):
		exitCode, hint = exitUsage, fmt.Sprintf("Run `%s --help` for details.", command.CommandPath())
		if command.HasParent() && !command.HasSubCommands() {
			hint = "Usage: " + command.UseLine() + "\n" + hint
		}
	case ctx.Err() != nil && kind != errkind.OutcomeUnknown:
		exitCode, hint = exitInterrupted, ""
	case errors.Is(err, client.ErrNoPeer), errors.Is(err, launch.ErrNoPeer):
		hint = "Start the peer, or name its socket with --socket or PUMALO_SOCKET. A local cluster lists its sockets in DIR/cluster.json."
	case kind == errkind.Unavailable && isCurrentRead(command):
		hint += " Reading with `--at last-known` needs no ring majority."
	case kind == errkind.Internal && errors.Is(err, fs.ErrNotExist):
		exitCode = exitNotFound
	case !isListed:
		exitCode = exitFailure
	}
	if hinted, isHinted := errors.AsType[*hintedError](err); isHinted {
		hint = hinted.hint
	}
	return exitCode, hint
}

// reportError prints err, which may be nil, with its next step, and returns the exit code.
func reportError(ctx context.Context, stderr io.Writer, command *cobra.Command, err error) int {
	if err == nil {
		return exitSuccess
	}
	exitCode, hint := classifyError(ctx, command, err)
	message := strings.TrimSpace(err.Error())
	if exitCode == exitInterrupted && errors.Is(err, context.Canceled) {
		message = "interrupted"
	}
	printLine(stderr, "%s: %s", command.CommandPath(), sanitizeText(message))
	if hint != "" {
		printLine(stderr, "%s", sanitizeText(hint))
	}
	return exitCode
}

// markPartial keeps the failure of a command that has completed doneCount of its arguments from claiming that nothing was changed.
func markPartial(err error, doneCount int) error {
	if doneCount == 0 {
		return err
	}
	return errkind.MarkPartial(err, fmt.Sprintf("stopped after %d of the arguments", doneCount))
}
