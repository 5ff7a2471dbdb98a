package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupFiles, newMkdirCommand) }

func newMkdirCommand(env *environment) *cobra.Command {
	var shouldCreateParents bool
	command := &cobra.Command{
		Use:     "mkdir PATH...",
		Short:   "Create directories",
		Example: "  pumalo mkdir -p /shots/010/render",
		Args:    requireArguments(1, -1),
		RunE: func(command *cobra.Command, arguments []string) error {
			peer, treePaths, err := env.connectToPaths(command.Context(), arguments)
			if err != nil {
				return err
			}
			createDirectory := peer.Mkdir
			if shouldCreateParents {
				createDirectory = peer.MkdirAll
			}
			for index, treePath := range treePaths {
				if err := createDirectory(command.Context(), treePath, 0o777); errors.Is(err, client.ErrNotFound) {
					return addHint(err, "Pass -p to create the parent directories too.")
				} else if err != nil {
					return markPartial(err, index)
				}
			}
			return nil
		},
	}
	command.Flags().BoolVarP(&shouldCreateParents, "parents", "p", false, "create missing parents, and accept an existing directory")
	return command
}
