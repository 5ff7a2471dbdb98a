package main

import (
	"io"
	"time"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupHistory, newSnapshotCommand) }

type snapshotJSON struct {
	Name        string             `json:"name"`
	CommitIndex client.CommitIndex `json:"commit_index"`
	Time        time.Time          `json:"time"`
	Author      jsonName           `json:"author"`
}

func newSnapshotJSON(snapshot client.Snapshot) snapshotJSON {
	return snapshotJSON{snapshot.Name, snapshot.CommitIndex, snapshot.CreateTime, jsonName(snapshot.Author)}
}

func newSnapshotCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "snapshot",
		Short: "Keep a state of the whole tree under a name",
		Long: `A snapshot names one commit index. The whole tree as of that index stays readable past the retention period,
until the snapshot is deleted. Its name is a WHEN. Creating one copies nothing.`,
		Example: "  pumalo snapshot create client-review\n  pumalo export /shots/010 delivery --at client-review",
	}
	command.AddCommand(newSnapshotCreateCommand(env), newSnapshotListCommand(env), newSnapshotDeleteCommand(env))
	return command
}

func newSnapshotCreateCommand(env *environment) *cobra.Command {
	var when whenFlag
	command := &cobra.Command{
		Use:     "create NAME",
		Short:   "Name the current tree, or an earlier one",
		Example: "  pumalo snapshot create client-review\n  pumalo snapshot create before-cleanup --at 9:00",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			peer, err := env.connect(command.Context())
			if err != nil {
				return err
			}
			snapshot, err := peer.CreateSnapshot(command.Context(), arguments[0], string(when))
			if err != nil {
				return err
			}
			return env.printResult(newSnapshotJSON(snapshot), func(output io.Writer) {
				printLine(output, "Created snapshot %s at @%d.", snapshot.Name, snapshot.CommitIndex)
			})
		},
	}
	command.Flags().Var(&when, "at", "name the tree as it was at that time or commit index")
	env.addJSONFlag(command)
	return command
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
				printLine(output, "NAME\tCOMMIT\tCREATED\tAUTHOR")
				for _, snapshot := range snapshots {
					printLine(output, "%s\t@%d\t%s\t%s", snapshot.Name, snapshot.CommitIndex, formatTime(snapshot.CreateTime), formatName(snapshot.Author))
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
