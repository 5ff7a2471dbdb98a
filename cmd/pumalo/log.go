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
	ChangeCount    int64              `json:"change_count,omitempty"`
	Message        jsonName           `json:"message,omitempty"`
}

func newLogCommand(env *environment) *cobra.Command {
	var maxCount uint
	command := &cobra.Command{
		Use:   "log PATH",
		Short: "List the versions of a path",
		Long: `Log lists the retained versions of a path, newest first. It follows the path through saves by temporary file
and rename, through deletions, and through renames of its directories. PATH may have been deleted.

For a directory it lists each commit that changed anything below it, with its first change and its message.`,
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
				err = printer.printItem(newLogEntryJSON(treePath, entry), formatLogEntry(entry, printer.itemCount == 0))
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

func newLogEntryJSON(treePath string, entry *client.LogEntry) logEntryJSON {
	value := logEntryJSON{fileInfoJSON: newFileInfoJSON(treePath, entry.FileInfo), RemovedAtIndex: entry.RemovalIndex, ChangeCount: entry.ChangeCount}
	if entry.FirstChange != nil {
		value.Message = jsonName(entry.FirstChange.Message)
	}
	return value
}

func formatLogEntry(entry *client.LogEntry, isFirst bool) string {
	const rowFormat = "%-15s %-19s  %-20s %9s  %s"
	size := formatSize(entry.Size)
	if entry.IsDir() {
		size = fmt.Sprintf("%d names", entry.Size)
	}
	text := fmt.Sprintf(rowFormat, fmt.Sprint("@", entry.CommitIndex), formatTime(entry.CommitTime), formatAuthor(entry.Author, entry.Host), size, entry.VersionID)
	if change := entry.FirstChange; change != nil {
		if text += "  " + describeEvent(change); entry.ChangeCount > 1 {
			text += fmt.Sprintf(" and %d more", entry.ChangeCount-1)
		}
		if change.Message != "" {
			text += ": " + formatName(change.Message)
		}
	}
	if !isFirst {
		return text
	}
	if entry.RemovalIndex != 0 {
		text = fmt.Sprintf("@%-14d deleted or renamed\n%s", entry.RemovalIndex, text)
	}
	return fmt.Sprintf(rowFormat+"\n%s", "COMMIT", "TIME", "AUTHOR", "SIZE", "VERSION", text)
}
