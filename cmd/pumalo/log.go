package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupHistory, newLogCommand) }

type logEntryJSON struct {
	fileInfoJSON
	RemovedAtIndex client.CommitIndex `json:"removed_at_index,omitempty"`
}

func newLogCommand(env *environment) *cobra.Command {
	var maxCount uint
	command := &cobra.Command{
		Use:   "log PATH",
		Short: "List the versions of a path",
		Long: `Log lists the retained versions of a path, newest first. It follows the path through saves by temporary file
and rename, through deletions, and through renames of its directories. PATH may have been deleted.`,
		Example: "  pumalo log /shots/010/scene.blend\n  pumalo log /shots/010/scene.blend -n 2 --json | jq -r '.[1].version_id'",
		Args:    requireArguments(1, 1),
	}
	getAt := addAtFlag(command)
	command.Flags().UintVarP(&maxCount, "max-count", "n", 0, "stop after this `number` of versions")
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		peer, treePath, err := env.connectToPath(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		printer := env.newListPrinter(env.stdout)
		for entry, err := range peer.Log(command.Context(), keepTrailingSlash(arguments[0], treePath), getAt()) {
			if err == nil {
				err = printer.printItem(logEntryJSON{newFileInfoJSON(treePath, entry.FileInfo), entry.RemovalIndex}, formatLogEntry(entry, printer.itemCount == 0))
			}
			if err != nil {
				return err
			}
			if printer.itemCount == maxCount {
				break
			}
		}
		return printer.finishList()
	}
	return command
}

func formatLogEntry(entry *client.LogEntry, isFirst bool) string {
	const rowFormat = "%-15s %-19s  %-20s %9s  %s"
	size := formatSize(entry.Size)
	if entry.IsDir() {
		size = fmt.Sprintf("%d names", entry.Size)
	}
	text := fmt.Sprintf(rowFormat, fmt.Sprint("@", entry.CommitIndex), formatTime(entry.CommitTime), formatName(entry.Author+"@"+entry.Host), size, entry.VersionID)
	if !isFirst {
		return text
	}
	if entry.RemovalIndex != 0 {
		text = fmt.Sprintf("@%-14d deleted or renamed\n%s", entry.RemovalIndex, text)
	}
	return fmt.Sprintf(rowFormat+"\n%s", "COMMIT", "TIME", "AUTHOR", "SIZE", "VERSION", text)
}
