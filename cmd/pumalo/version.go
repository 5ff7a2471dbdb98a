package main

import (
	"io"
	"runtime"
	"runtime/debug"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/internal/pki"
)

func init() { registerCommand(groupOperation, newVersionCommand) }

// packageVersion is set by the linker, in packaging/build-deb.
var packageVersion string

type versionJSON struct {
	Version        string `json:"version"`
	GoVersion      string `json:"go_version"`
	Platform       string `json:"platform"`
	MaxFormatLevel int    `json:"max_format_level"`
}

func newVersionCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "version",
		Short: "Show the version of this program",
		Long: `Version shows this program's version, and the highest format level of a cluster that it can join. It needs no peer.
` + "`pumalo ring nodes`" + ` shows the format level of every node.`,
		Example: "  pumalo version --json",
		Args:    requireArguments(0, 0),
		RunE: func(*cobra.Command, []string) error {
			value := versionJSON{getBuildVersion(), runtime.Version(), runtime.GOOS + "/" + runtime.GOARCH, pki.MaxFormatLevel}
			return env.printResult(value, func(output io.Writer) {
				printLine(output, "pumalo version %s (%s, %s), format level %d", value.Version, value.GoVersion, value.Platform, value.MaxFormatLevel)
			})
		},
	}
	env.addJSONFlag(command)
	return command
}

func getBuildVersion() string {
	if packageVersion != "" {
		return packageVersion
	}
	if info, isAvailable := debug.ReadBuildInfo(); isAvailable && info.Main.Version != "" {
		return info.Main.Version
	}
	return "(devel)"
}
