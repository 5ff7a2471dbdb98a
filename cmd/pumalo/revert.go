package main

import (
	"errors"
	"io"
	"strconv"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupHistory, newRevertCommand) }

type revertJSON struct {
	RevertedIndex client.CommitIndex `json:"reverted_index"`
	CommitIndex   client.CommitIndex `json:"commit_index"`
	ChangeCount   int64              `json:"change_count"`
}

func newRevertCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "revert @INDEX",
		Short: "Undo one commit, such as a publish, and keep later work",
		Long: `Revert undoes one commit by a new one: what it added is removed, and what it changed, removed or renamed returns.
Other files stay as they are, also in the same directories. No data is copied, and everything stays in history.

Nothing is changed, and the exit code is 3, if a later commit has changed one of the same files, or has added to a directory
that would be removed. Revert that commit first. ` + "`pumalo changes` and `pumalo log` list the commits of a path.",
		Example: "  pumalo changes /shots/010 --since 1h\n  pumalo revert @1234",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			index, err := strconv.ParseUint(strings.TrimPrefix(arguments[0], "@"), 10, 64)
			if err != nil || index == 0 {
				return newUsageError("%q is not a commit index such as @1234; `pumalo log PATH` lists them", arguments[0])
			}
			peer, err := env.connect(command.Context())
			if err != nil {
				return err
			}
			status := env.startProgress("revert")
			result, err := peer.Revert(command.Context(), client.CommitIndex(index))
			switch status.stop(); {
			case errors.Is(err, client.ErrStale):
				return addHint(err, "`pumalo changes PATH --since @%d` lists the later commits. Revert those first, or discard them with `pumalo restore PATH --at @%d`.", index, index-1)
			case errors.Is(err, client.ErrExpired):
				return addHint(err, "`pumalo restore PATH --at WHEN` also works from a snapshot.")
			case err != nil:
				return err
			}
			return env.printResult(revertJSON(result), func(output io.Writer) {
				if result.CommitIndex == 0 {
					printLine(output, "Nothing of @%d was left to undo.", index)
					return
				}
				printLine(output, "Reverted @%d as @%d: %d changes undone. `pumalo revert @%[2]d` brings them back.", index, result.CommitIndex, result.ChangeCount)
			})
		},
	}
	env.addJSONFlag(command)
	return command
}
