package main

import (
	"fmt"
	"path"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupHistory, newDiffCommand) }

type changeJSON struct {
	Path          jsonName          `json:"path"`
	Change        client.ChangeKind `json:"change"`
	Type          string            `json:"type"`
	FromVersionID string            `json:"from_version_id,omitempty"`
	ToVersionID   string            `json:"to_version_id,omitempty"`
}

func newDiffCommand(env *environment) *cobra.Command {
	var from, to whenFlag
	command := &cobra.Command{
		Use:   "diff PATH --from WHEN [--to WHEN]",
		Short: "List what was added, changed and removed between two times",
		Long: `Diff lists each name at or below PATH that differs between two times:

  added, removed  the name exists at only one of them; a renamed file is both
  changed         the content differs
  attributes      only the owner, mode or extended attributes differ
  unreadable      a directory that you may not list, whose entries were not compared

The exit code is 0 whether or not anything differs.`,
		Example: "  pumalo diff /shots/010 --from yesterday\n  pumalo diff /shots --from client-review --to @1234 --json",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			peer, treePath, err := env.connectToPath(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			printer := env.newListPrinter(env.stdout)
			for change, err := range peer.Diff(command.Context(), keepTrailingSlash(arguments[0], treePath), string(from), string(to)) {
				if err == nil {
					err = printChange(printer, path.Join(treePath, change.Path), change)
				}
				if err != nil {
					return err
				}
			}
			return printer.finishList()
		},
	}
	command.Flags().Var(&from, "from", "the earlier time, commit index or snapshot")
	command.Flags().Var(&to, "to", "the later one (default now)")
	cobra.CheckErr(command.MarkFlagRequired("from"))
	env.addJSONFlag(command)
	return command
}

func printChange(printer *listPrinter, treePath string, change *client.Change) error {
	value, info := changeJSON{Path: jsonName(treePath), Change: change.Kind}, change.From
	if change.From != nil {
		value.FromVersionID = change.From.VersionID.String()
	}
	if change.To != nil {
		value.ToVersionID, info = change.To.VersionID.String(), change.To
	}
	if value.Type = fileTypes[info.Mode.Type()].name; info.IsDir() && treePath != "/" {
		treePath += "/"
	}
	return printer.printItem(value, fmt.Sprintf("%-10s %s", change.Kind, formatName(treePath)))
}
