package main

import (
	"cmp"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupHistory, newConflictsCommand) }

type conflictJSON struct {
	Reason    string              `json:"reason"`
	Path      jsonName            `json:"path"`
	Time      time.Time           `json:"time"`
	VersionID string              `json:"version_id,omitempty"` // absent if the bytes were not kept
	Size      int64               `json:"size"`
	Author    jsonName            `json:"author"`
	Host      jsonName            `json:"host"`
	Winner    *conflictWinnerJSON `json:"winner"` // null if nobody saved instead
}

type conflictWinnerJSON struct {
	VersionID string   `json:"version_id,omitempty"`
	Author    jsonName `json:"author"`
	Host      jsonName `json:"host"`
}

func newConflictsCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "conflicts [PATH]",
		Short: "List saves that were refused or not finished, and the versions that hold their bytes",
		Long: `Conflicts lists your work that is not in its file, newest first and from every workstation. With PATH it lists
that at or below that path. Root sees every user's. The reasons are:

  stale        Someone else had saved or deleted the file first.
  lock_lost    The program held a lock that had expired.
  checked_out  Another user checked the file out while the program had it open.
  quota        A quota had no room.
  no_space     The cluster's disks had no room. The bytes are kept only if they fit.
  denied       The program lacked a permission.
  killed       The program died of a signal while it saved.
  stopped      The peer was stopped while the program saved.
  failed       The cluster did not confirm the save. It may have arrived all the same.
  overwritten  A program that had read an older version replaced this one, perhaps unread. Both authors see it.

A save that fails during an outage is listed once the cluster answers again.
The bytes are kept for the retention period. Those that were never saved are readable only by their author and root.`,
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
		conflicts, err := peer.ListConflictsBelow(command.Context(), treePath)
		if err != nil {
			return err
		}
		result := []conflictJSON{}
		for _, conflict := range conflicts {
			result = append(result, newConflictJSON(conflict))
		}
		return env.printResult(result, func(output io.Writer) { printConflicts(output, result) })
	}
	return command
}

func newConflictJSON(conflict client.Conflict) conflictJSON {
	result := conflictJSON{
		Reason: conflict.Reason, Path: jsonName(conflict.Path), Time: conflict.Time, Size: conflict.Size,
		Author: jsonName(conflict.Author), Host: jsonName(conflict.Host),
	}
	if !conflict.VersionID.IsZero() {
		result.VersionID = conflict.VersionID.String()
	}
	if conflict.WinnerHost != "" {
		result.Winner = &conflictWinnerJSON{Author: jsonName(conflict.WinnerAuthor), Host: jsonName(conflict.WinnerHost)}
		if !conflict.WinnerVersionID.IsZero() {
			result.Winner.VersionID = conflict.WinnerVersionID.String()
		}
	}
	return result
}

// conflictDescriptions has each reason but "stale".
var conflictDescriptions = map[string]struct{ label, cause string }{
	"lock_lost":   {"Refused", "the program held a lock that had expired"},
	"checked_out": {"Refused", "another user had checked it out"},
	"quota":       {"Refused", "a quota had no room for it"},
	"no_space":    {"Refused", "the cluster had no room for it"},
	"denied":      {"Refused", "the program lacked a permission"},
	"killed":      {"Unsaved", "the program died of a signal"},
	"stopped":     {"Unsaved", "the peer was stopped"},
	"failed":      {"Unsaved", "the cluster did not confirm the save"},
	"overwritten": {"Replaced", "whose program may not have read it"},
}

func printConflicts(output io.Writer, conflicts []conflictJSON) {
	if len(conflicts) == 0 {
		printLine(output, "No conflicts.")
	}
	for index, conflict := range conflicts {
		if index > 0 {
			printLine(output, "")
		}
		printLine(output, "%s", formatName(string(conflict.Path)))
		description := conflictDescriptions[conflict.Reason]
		printLine(output, "  %s:\t%s, %s from %s on %s", cmp.Or(description.label, "Refused"),
			formatTime(conflict.Time), formatSize(conflict.Size), formatName(string(conflict.Author)), formatName(string(conflict.Host)))
		switch winner := conflict.Winner; {
		case winner != nil && winner.VersionID == "":
			printLine(output, "  By:\t%s on %s, %s", formatName(string(winner.Author)), formatName(string(winner.Host)), description.cause)
		case winner != nil:
			printLine(output, "  Winner:\t%s on %s, with version %s", formatName(string(winner.Author)), formatName(string(winner.Host)), winner.VersionID)
		case description.cause != "":
			printLine(output, "  Cause:\t%s", description.cause)
		default:
			printLine(output, "  Winner:\tnone; the file had been deleted or replaced")
		}
		if conflict.VersionID == "" {
			printLine(output, "  Recover:\tthe bytes were not kept; save the file again")
		} else {
			printLine(output, "  Recover:\tpumalo get --version %s LOCAL", conflict.VersionID)
		}
	}
}
