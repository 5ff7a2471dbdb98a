package main

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupFiles, newExportCommand) }

func newExportCommand(env *environment) *cobra.Command {
	var flags transferFlags
	command := &cobra.Command{
		Use:   "export PATH LOCAL_DIRECTORY",
		Short: "Copy a directory, as of one commit, to a local disk",
		Long: `Export copies the content of the directory PATH into LOCAL_DIRECTORY, in parallel. Every file comes from the same
commit, whatever is saved meanwhile. It keeps symlinks, hard links, modes, ACLs, times, extended attributes and holes,
and owners when root runs it. With --at a past commit it needs no ring majority. Each local directory records the commit, so
that a publish or import from there does not replace a later save.

` + resumeHelp,
		Example: "  pumalo export /shots/010 delivery/010 --at client-review\n  pumalo export /projects /mnt/mirror --overwrite --delete --dry-run",
		Args:    requireArguments(2, 2),
	}
	getAt := addAtFlag(command)
	flags.register(command, "replace local files that differ", "delete every local entry that PATH lacks, for good")
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		peer, treePath, err := env.connectToPath(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		err = runTransfer(env, "export", flags, func(options client.TransferOptions) (client.TransferResult, error) {
			return peer.Export(command.Context(), treePath, arguments[1], options, getAt())
		})
		if errors.Is(err, client.ErrNotDirectory) {
			return addHint(err, "Copy one file with `pumalo get`.")
		}
		return err
	}
	return command
}
