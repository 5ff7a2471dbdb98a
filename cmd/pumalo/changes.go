package main

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupHistory, newChangesCommand) }

type eventJSON struct {
	CommitIndex    client.CommitIndex `json:"commit_index"`
	Time           time.Time          `json:"time"`
	Author         jsonName           `json:"author"`
	Host           jsonName           `json:"host"`
	Kind           client.ChangeKind  `json:"kind"`
	Type           string             `json:"type"`
	Path           jsonName           `json:"path"`
	OldPath        jsonName           `json:"old_path"`
	Message        jsonName           `json:"message"`
	IsLastInCommit bool               `json:"is_last_in_commit"`
	Cursor         string             `json:"cursor"`
}

type checkpointJSON struct {
	Kind   client.ChangeKind `json:"kind"`
	Cursor string            `json:"cursor"`
}

func newChangesCommand(env *environment) *cobra.Command {
	var since, until whenFlag
	var options client.ChangesOptions
	command := &cobra.Command{
		Use:   "changes PATH --since WHEN [--follow]",
		Short: "List or follow the changes below a path, commit by commit",
		Long: `Changes lists what each commit after WHEN did at or below PATH, oldest first, with its author and message:

  added, removed  a name was created or deleted
  changed         the content was saved, or a new file took the name
  attributes      only the owner, mode, extended attributes or a file's modification time changed
  renamed         a file or directory was moved, perhaps onto another; a directory's entries are not listed

It leaves out what you may not list. With --follow it waits for further commits, and PATH need not exist yet.

--json prints one object on each line. Pass the cursor of the last one that you have handled as --since, to continue with
the next. The exit code is 5 if WHEN is past retention or precedes a restore of the ring, because changes would be missing.`,
		Example: "  pumalo changes /shots/010 --since yesterday\n  pumalo changes /assets --since now --follow --json | jq -r 'select(.is_last_in_commit).message'",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			if options.Until = string(until); options.Follow && until != "" {
				return newUsageError("--follow and --until exclude each other")
			}
			peer, treePath, err := env.connectToPath(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			printer := eventPrinter{output: env.stdout, isJSON: env.isJSON}
			for event, err := range peer.Changes(command.Context(), keepTrailingSlash(arguments[0], treePath), string(since), options) {
				if err == nil {
					err = printer.printEvent(event)
				}
				if errors.Is(err, client.ErrExpired) {
					return addHint(err, "Read the current state, as with `pumalo export`, and follow from its commit index. `pumalo diff` also compares snapshots.")
				} else if err != nil {
					return err
				}
			}
			return nil
		},
	}
	command.Flags().Var(&since, "since", "list the commits after this time, commit index, snapshot or cursor")
	command.Flags().Var(&until, "until", "end with this commit (default now)")
	command.Flags().BoolVarP(&options.Follow, "follow", "f", false, "wait for further commits")
	command.Flags().BoolVar(&options.Checkpoints, "checkpoints", false, "also print the cursor at the start, at the end, and while only other paths change")
	cobra.CheckErr(command.MarkFlagRequired("since"))
	env.addJSONFlag(command)
	return command
}

// eventPrinter writes each event at once, because a follower's reader waits for it.
type eventPrinter struct {
	output      io.Writer
	isJSON      bool
	lastMessage string // of the commit that is being printed
}

func (p *eventPrinter) printEvent(event *client.Event) (err error) {
	var line []byte
	switch {
	case p.isJSON && event.Kind == client.ChangeCheckpoint:
		line, err = encodeJSON(checkpointJSON{event.Kind, event.Cursor}, "")
	case p.isJSON:
		line, err = encodeJSON(eventJSON{CommitIndex: event.CommitIndex, Time: event.Time, Author: jsonName(event.Author), Host: jsonName(event.Host),
			Kind: event.Kind, Type: fileTypes[event.Type].name, Path: jsonName(event.Path), OldPath: jsonName(event.OldPath),
			Message: jsonName(event.Message), IsLastInCommit: event.IsLastInCommit, Cursor: event.Cursor}, "")
	case event.Kind == client.ChangeCheckpoint:
		line = fmt.Appendf(nil, "%-9s %s\n", event.Cursor, event.Kind)
	default:
		line = fmt.Appendf(nil, "@%-8d %s  %-20s %s\n", event.CommitIndex, formatTime(event.Time), formatAuthor(event.Author, event.Host), describeEvent(event))
		if event.Message != "" {
			p.lastMessage = event.Message
		}
		if event.IsLastInCommit && p.lastMessage != "" {
			line, p.lastMessage = fmt.Appendf(line, "@%-8d message: %s\n", event.CommitIndex, formatName(p.lastMessage)), ""
		}
	}
	if err == nil {
		_, err = p.output.Write(line)
	}
	return err
}

func formatAuthor(author, host string) string {
	if author == "" {
		return "-"
	}
	return formatName(author + "@" + host)
}

// describeEvent returns the kind and the paths of event.
func describeEvent(event *client.Event) string {
	formatPath := func(treePath string) string {
		if event.Type.IsDir() {
			treePath = strings.TrimSuffix(treePath, "/") + "/"
		}
		return formatName(treePath)
	}
	if event.Kind == client.ChangeRenamed {
		return fmt.Sprintf("%-10s %s -> %s", event.Kind, formatPath(event.OldPath), formatPath(event.Path))
	}
	return fmt.Sprintf("%-10s %s", event.Kind, formatPath(event.Path))
}
