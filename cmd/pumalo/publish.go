package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
)

func init() { registerCommand(groupFiles, newPublishCommand) }

func newPublishCommand(env *environment) *cobra.Command {
	var base whenFlag
	var message string
	command := &cobra.Command{
		Use:   "publish LOCAL_DIRECTORY PATH",
		Short: "Save many files in one atomic transaction",
		Long: `Publish saves the content of LOCAL_DIRECTORY into the directory PATH as one transaction: every commit index, and so
every pinned mount, shows all of it or none. Files of the same name are replaced and stay in history. Other files
are kept. The limit is 90,000 files and directories.

Nothing is changed, and the exit code is 3, if it would replace a version that was neither fetched into
LOCAL_DIRECTORY by export or get, nor saved from there, or bring back a fetched file that was deleted since. --base names
the tree that the files were derived from instead: --base now replaces whatever is current at the start.`,
		Example: "  pumalo publish build/010 /shots/010 --message 'new camera'\n  pumalo publish edited/010 /shots/010 --base @1234 --json",
		Args:    requireArguments(2, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			peer, treePath, err := env.connectToPath(command.Context(), arguments[1])
			if err != nil {
				return err
			}
			err = runTransfer(env, "publish", transferFlags{shouldOverwrite: true}, func(options client.TransferOptions) (client.TransferResult, error) {
				return peer.Publish(command.Context(), arguments[0], treePath, client.PublishOptions{Base: string(base), Message: message, OnProgress: options.OnProgress})
			})
			if errors.Is(err, errkind.TooLarge) {
				return addHint(err, "Copy it under a temporary name with `pumalo import`, then move it into place with `pumalo mv`, which is atomic.")
			}
			if errors.Is(err, client.ErrStale) {
				return addHint(err, staleTransferHint)
			}
			return err
		},
	}
	command.Flags().Var(&base, "base", baseFlagUsage)
	command.Flags().StringVarP(&message, "message", "m", "", "describe the publish with this `text`, which changes and log show")
	env.addJSONFlag(command)
	return command
}
