package main

import (
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupHistory, newConflictsCommand) }

type conflictJSON struct {
	Path      jsonName            `json:"path"`
	Time      time.Time           `json:"time"`
	VersionID string              `json:"version_id"`
	Size      int64               `json:"size"`
	Author    jsonName            `json:"author"`
	Host      jsonName            `json:"host"`
	Winner    *conflictWinnerJSON `json:"winner"` // null if the file had been deleted
}

type conflictWinnerJSON struct {
	VersionID string   `json:"version_id"`
	Author    jsonName `json:"author"`
	Host      jsonName `json:"host"`
}

func newConflictsCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "conflicts [PATH]",
		Short: "List refused saves, and the versions that hold their bytes",
		Long: `Conflicts lists your saves that were refused because someone else had saved or deleted the file first, newest
first and from every workstation. With PATH it lists those at or below that path. Root sees every user's.

The refused bytes are kept for the retention period, and only their author and root can read them.`,
		Example: `  pumalo conflicts
  pumalo get --version "$(pumalo conflicts /shots/010 --json | jq -r '.[0].version_id')" recovered.blend`,
		Args: requireArguments(0, 1),
	}
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		peer, treePath, err := env.connectToPath(command.Context(), append(arguments, "/")[0])
		if err != nil {
			return err
		}
		conflicts, err := peer.ListConflicts(command.Context())
		if err != nil {
			return err
		}
		result := []conflictJSON{}
		for _, conflict := range conflicts {
			if treePath == "/" || strings.HasPrefix(removeRedundantComponents(conflict.Path)+"/", treePath+"/") {
				result = append(result, newConflictJSON(conflict))
			}
		}
		return env.printResult(result, func(output io.Writer) { printConflicts(output, result) })
	}
	return command
}

func newConflictJSON(conflict client.Conflict) conflictJSON {
	result := conflictJSON{
		Path: jsonName(conflict.Path), Time: conflict.Time, VersionID: conflict.VersionID.String(), Size: conflict.Size,
		Author: jsonName(conflict.Author), Host: jsonName(conflict.Host),
	}
	if !conflict.WinnerVersionID.IsZero() {
		result.Winner = &conflictWinnerJSON{conflict.WinnerVersionID.String(), jsonName(conflict.WinnerAuthor), jsonName(conflict.WinnerHost)}
	}
	return result
}

func printConflicts(output io.Writer, conflicts []conflictJSON) {
	if len(conflicts) == 0 {
		printLine(output, "No refused saves.")
	}
	for index, conflict := range conflicts {
		if index > 0 {
			printLine(output, "")
		}
		printLine(output, "%s", formatName(string(conflict.Path)))
		printLine(output, "  Refused:\t%s, %s from %s on %s",
			formatTime(conflict.Time), formatSize(conflict.Size), formatName(string(conflict.Author)), formatName(string(conflict.Host)))
		if winner := conflict.Winner; winner != nil {
			printLine(output, "  Winner:\t%s on %s, with version %s", formatName(string(winner.Author)), formatName(string(winner.Host)), winner.VersionID)
		} else {
			printLine(output, "  Winner:\tnone; the file had been deleted or replaced")
		}
		printLine(output, "  Recover:\tpumalo get --version %s LOCAL", conflict.VersionID)
	}
}
