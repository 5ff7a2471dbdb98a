package main

import (
	"io"
	"strings"

	"github.com/spf13/cobra"
)

func init() { registerCommand(groupFiles, newLocateCommand) }

type blockLocationJSON struct {
	Hash    string   `json:"hash"`
	Holders []string `json:"holders"`
}

type locateJSON struct {
	VersionID string              `json:"version_id"`
	Blocks    []blockLocationJSON `json:"blocks"`
}

func newLocateCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "locate PATH",
		Short: "Show which peers hold each block of a file",
		Long: `Locate lists the distinct blocks of a version, its root block first, with the peers that confirm a stored copy.
Cached copies are not listed. A block is fully replicated when it has three holders.`,
		Example: "  pumalo locate /shots/010/scene.blend --json",
		Args:    requireArguments(1, 1),
	}
	getAt := addAtFlag(command)
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, arguments []string) error {
		peer, treePath, err := env.connectToPath(command.Context(), arguments[0])
		if err != nil {
			return err
		}
		versionID, blocks, err := peer.Locate(command.Context(), treePath, getAt())
		if err != nil {
			return err
		}
		result := locateJSON{VersionID: versionID.String(), Blocks: []blockLocationJSON{}}
		for _, block := range blocks {
			result.Blocks = append(result.Blocks, blockLocationJSON{block.Hash.String(), append([]string{}, block.Holders...)})
		}
		return env.printResult(result, func(output io.Writer) {
			printLine(output, "BLOCK\tCOPIES\tHOLDERS")
			for _, block := range result.Blocks {
				printLine(output, "%s\t%d\t%s", block.Hash, len(block.Holders), formatName(strings.Join(block.Holders, " ")))
			}
		})
	}
	return command
}
