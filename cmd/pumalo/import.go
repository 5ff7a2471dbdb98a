package main

import (
	"path"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/mounttable"
)

func init() { registerCommand(groupFiles, newImportCommand) }

func newImportCommand(env *environment) *cobra.Command {
	var flags transferFlags
	var base whenFlag
	command := &cobra.Command{
		Use:   "import LOCAL_DIRECTORY PATH",
		Short: "Copy a local tree of any size into the tree",
		Long: `Import copies the content of LOCAL_DIRECTORY into the directory PATH, in parallel and with thousands of files in
each transaction. It keeps symlinks, hard links, modes, ACLs, times, extended attributes and holes, and owners when
root runs it. --overwrite and --delete affect only the versions that export or get fetched into LOCAL_DIRECTORY,
that were saved from there, or that the tree had at --base.

` + resumeHelp,
		Example: "  pumalo import /mnt/filer/projects /projects\n  pumalo import /mnt/filer/projects /projects --overwrite --delete --dry-run",
		Args:    requireArguments(2, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			peer, treePath, err := env.connectToPath(command.Context(), arguments[1])
			if err != nil {
				return err
			}
			if isInsideLocalDirectory(treePath, arguments[0]) {
				return newUsageError("PATH %q is inside LOCAL_DIRECTORY %q, so the import would copy its own output", arguments[1], arguments[0])
			}
			return runTransfer(env, "import", flags, func(options client.TransferOptions) (client.TransferResult, error) {
				options.Base = string(base)
				return peer.Import(command.Context(), arguments[0], treePath, options)
			})
		},
	}
	flags.register(command, "replace files that differ; their versions stay in history", "delete what LOCAL_DIRECTORY lacks; it stays in history")
	command.Flags().Var(&base, "base", baseFlagUsage)
	env.addJSONFlag(command)
	return command
}

// isInsideLocalDirectory reports whether localDirectory is in a mount, where it shows an ancestor of treePath.
func isInsideLocalDirectory(treePath, localDirectory string) bool {
	table, tableErr := mounttable.Load()
	absolutePath, err := filepath.Abs(localDirectory)
	if tableErr != nil || err != nil {
		return false
	}
	mount, rest, isInMount := table.FindMount(absolutePath)
	return isInMount && mount.SocketPath != "" && strings.HasPrefix(path.Clean(treePath), strings.TrimSuffix(path.Join("/", mount.TreePath, rest), "/")+"/")
}
