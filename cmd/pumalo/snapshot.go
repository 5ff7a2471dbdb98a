package main

import (
	"context"
	"fmt"
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/quantity"
)

func init() { registerCommand(groupHistory, newSnapshotCommand) }

type snapshotJSON struct {
	Name        string             `json:"name"`
	CommitIndex client.CommitIndex `json:"commit_index"`
	Time        time.Time          `json:"time"`
	Author      jsonName           `json:"author"`
	Path        jsonName           `json:"path"`
	ExpiryTime  time.Time          `json:"expiry_time,omitzero"`
}

func newSnapshotJSON(snapshot client.Snapshot) snapshotJSON {
	return snapshotJSON{snapshot.Name, snapshot.CommitIndex, snapshot.CreateTime, jsonName(snapshot.Author), jsonName(snapshot.Path), snapshot.ExpiryTime}
}

func newSnapshotCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "snapshot",
		Short: "Keep a state of the tree, or of one path, under a name",
		Long: `A snapshot names one commit index. The tree as of that index, or one path of it, stays readable past the retention
period, until the snapshot is deleted or expires. Its name is a WHEN. Creating one copies nothing.`,
		Example: "  pumalo snapshot create client-review\n  pumalo export /shots/010 delivery --at client-review",
	}
	command.AddCommand(newSnapshotCreateCommand(env), newSnapshotListCommand(env), newSnapshotDeleteCommand(env))
	return command
}

func newSnapshotCreateCommand(env *environment) *cobra.Command {
	var when whenFlag
	var pathArgument, expires string
	command := &cobra.Command{
		Use:   "create NAME",
		Short: "Name the current tree, or an earlier one",
		Long: `Create retains the whole tree, or with --path one file or directory, as of one commit. Past the retention period,
a snapshot of a path has nothing else, and takes space only for that path.`,
		Example: "  pumalo snapshot create client-review --path /shows/a --expires 30d\n  pumalo snapshot create before-cleanup --at 9:00",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) (err error) {
			options := client.SnapshotOptions{When: string(when)}
			if command.Flags().Changed("path") && pathArgument == "" {
				return newUsageError("--path is empty; omit it for a snapshot of the whole tree")
			}
			if command.Flags().Changed("expires") {
				if options.TimeToLive, err = quantity.ParseDuration(expires); err != nil {
					return newUsageError("--expires: %v", err)
				} else if options.TimeToLive == 0 {
					return newUsageError("--expires is %q, expected a positive duration; omit it for a snapshot that never expires", expires)
				}
			}
			snapshot, err := createSnapshot(command.Context(), env, arguments[0], pathArgument, options)
			if err != nil {
				return err
			}
			return env.printResult(newSnapshotJSON(snapshot), func(output io.Writer) {
				summary := "Created snapshot " + snapshot.Name
				if snapshot.Path != "/" {
					summary += " of " + formatName(snapshot.Path)
				}
				if summary += fmt.Sprintf(" at @%d.", snapshot.CommitIndex); !snapshot.ExpiryTime.IsZero() {
					summary += " It expires at " + formatTime(snapshot.ExpiryTime) + "."
				}
				printLine(output, "%s", summary)
			})
		},
	}
	command.Flags().Var(&when, "at", "name the tree as it was at that time or commit index")
	command.Flags().StringVar(&pathArgument, "path", "", "retain only this `PATH`")
	command.Flags().StringVar(&expires, "expires", "", "delete the snapshot after this `duration`, such as 12h or 30d")
	env.addJSONFlag(command)
	return command
}

// createSnapshot takes an empty pathArgument for the whole tree.
func createSnapshot(ctx context.Context, env *environment, name, pathArgument string, options client.SnapshotOptions) (client.Snapshot, error) {
	var peer *client.Client
	var err error
	treePath := "/"
	if pathArgument == "" {
		peer, err = env.connect(ctx)
	} else {
		peer, treePath, err = env.connectToPath(ctx, pathArgument)
	}
	if err != nil {
		return client.Snapshot{}, err
	}
	if treePath == "/" && options.TimeToLive == 0 {
		return peer.CreateSnapshot(ctx, name, options.When)
	}
	defer env.startProgress("snapshot").stop()
	return peer.CreatePathSnapshot(ctx, name, treePath, options)
}

func newSnapshotListCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the snapshots",
		Example: "  pumalo snapshot list --json",
		Args:    requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			peer, err := env.connect(command.Context())
			if err != nil {
				return err
			}
			snapshots, err := peer.ListSnapshots(command.Context())
			if err != nil {
				return err
			}
			values := make([]snapshotJSON, len(snapshots))
			for index, snapshot := range snapshots {
				values[index] = newSnapshotJSON(snapshot)
			}
			return env.printResult(values, func(output io.Writer) {
				printLine(output, "NAME\tCOMMIT\tCREATED\tAUTHOR\tEXPIRES\tPATH")
				for _, snapshot := range snapshots {
					expiry, path := "never", "(hidden)"
					if !snapshot.ExpiryTime.IsZero() {
						expiry = formatTime(snapshot.ExpiryTime)
					}
					if snapshot.Path != "" {
						path = formatName(snapshot.Path)
					}
					printLine(output, "%s\t@%d\t%s\t%s\t%s\t%s", snapshot.Name, snapshot.CommitIndex, formatTime(snapshot.CreateTime), formatName(snapshot.Author), expiry, path)
				}
			})
		},
	}
	env.addJSONFlag(command)
	return command
}

func newSnapshotDeleteCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "delete NAME",
		Short: "Delete a snapshot",
		Long: `Delete removes a snapshot, which only its creator and root may do. Versions that are past retention and that
nothing else needs are then lost.`,
		Example: "  pumalo snapshot delete client-review",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			peer, err := env.connect(command.Context())
			if err != nil {
				return err
			}
			return peer.DeleteSnapshot(command.Context(), arguments[0])
		},
	}
}
