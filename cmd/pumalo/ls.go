package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupFiles, newListCommand) }

func newListCommand(env *environment) *cobra.Command {
	var isLong bool
	command := &cobra.Command{
		Use:   "ls [PATH]",
		Short: "List a directory",
		Long: `Ls lists every entry of a directory as of one commit, in the byte order of the names. Without PATH it lists
the working directory if that is inside a mount, else the tree's root.

A name with a non-printing character or invalid UTF-8 is shown in the shell's $'...' quoting.`,
		Example: "  pumalo ls -l /shots/010\n  pumalo ls /shots --at yesterday --json",
		Args:    requireArguments(0, 1),
	}
	getAt := addAtFlag(command)
	command.Flags().BoolVarP(&isLong, "long", "l", false, "show mode, author, size and modification time")
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		peer, treePath, err := env.connectToPath(command.Context(), append(arguments, getDefaultPath())[0])
		if err != nil {
			return err
		}
		output := bufio.NewWriter(env.stdout)
		entries := listPath(command.Context(), peer, treePath, getAt())
		err = printEntries(env.newListPrinter(output), entries, isLong)
		return cmp.Or(output.Flush(), err)
	}
	return command
}

type listedEntry struct {
	treePath string
	*client.FileInfo
}

// listPath yields the entries of a directory, or treePath itself if it is any other type of file.
func listPath(ctx context.Context, peer *client.Client, treePath string, at client.ReadOption) iter.Seq2[listedEntry, error] {
	return func(yield func(listedEntry, error) bool) {
		for info, err := range peer.List(ctx, treePath, at) {
			entry := listedEntry{treePath, info}
			if errors.Is(err, client.ErrNotDirectory) {
				entry.FileInfo, err = peer.Stat(ctx, treePath, at, client.NoFollow())
			} else if err == nil {
				entry.treePath = strings.TrimSuffix(treePath, "/") + "/" + info.Name
			}
			if !yield(entry, err) {
				return
			}
		}
	}
}

func printEntries(printer *listPrinter, entries iter.Seq2[listedEntry, error], isLong bool) error {
	for entry, err := range entries {
		if err != nil {
			return err
		}
		line := formatName(entry.Name)
		if isLong {
			// Fixed column widths let a huge directory stream.
			line = fmt.Sprintf("%s %-10s %12d %s %s", formatSymbolicMode(entry.Mode), formatName(entry.Author), entry.Size, formatTime(entry.ModifyTime), line)
			if entry.SymlinkTarget != "" {
				line += " -> " + formatName(entry.SymlinkTarget)
			}
		}
		if err := printer.printItem(newFileInfoJSON(entry.treePath, entry.FileInfo), line); err != nil {
			return err
		}
	}
	return printer.finishList()
}
