package main

import (
	"cmp"
	"flag"
	"fmt"
	"io"
	"os"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

//go:generate go test -run TestCommandReferenceIsCurrent -update-reference

const referencePath = "../../docs/commands.md"

var shouldUpdateReference = flag.Bool("update-reference", false, "rewrite docs/commands.md")

// listCommands returns the visible commands below parent, each before its subcommands.
func listCommands(parent *cobra.Command) (commands []*cobra.Command) {
	for _, command := range parent.Commands() {
		if !command.Hidden {
			commands = append(append(commands, command), listCommands(command)...)
		}
	}
	return commands
}

func formatReference(root *cobra.Command) string {
	var page strings.Builder
	printLine(&page, "# Commands\n\n<!-- Generated from the program's help by `go generate ./cmd/pumalo`. Do not edit. -->\n")
	printLine(&page, "```text\n%s\n\nFlags of every command:\n%s```", root.Long, root.PersistentFlags().FlagUsages())
	for _, group := range root.Groups() {
		printLine(&page, "\n| %s | |\n|---|---|", strings.TrimSuffix(group.Title, ":"))
		for _, command := range root.Commands() {
			if command.GroupID == group.ID && !command.Hidden {
				printLine(&page, "| [`%[1]s`](#pumalo-%[1]s) | %[2]s |", command.Name(), command.Short)
			}
		}
	}
	for _, command := range listCommands(root) {
		printCommandReference(&page, command)
	}
	return page.String()
}

func printCommandReference(page io.Writer, command *cobra.Command) {
	help := cmp.Or(command.Long, command.Short+".") + "\n"
	if !command.HasSubCommands() {
		help = command.UseLine() + "\n\n" + help
	}
	if command.HasAvailableLocalFlags() {
		help += "\n" + command.LocalFlags().FlagUsages()
	}
	printLine(page, "\n## %s\n\n```text\n%s```", command.CommandPath(), help)
	if command.Example != "" {
		printLine(page, "\n```sh%s\n```", strings.ReplaceAll("\n"+command.Example, "\n  ", "\n"))
	}
}

func TestCommandReferenceIsCurrent(t *testing.T) {
	expected := formatReference(newRootCommand(&environment{}))
	if *shouldUpdateReference {
		require.NoError(t, os.WriteFile(referencePath, []byte(expected), 0o644))
	}
	actual, err := os.ReadFile(referencePath)
	require.NoError(t, err)
	if string(actual) != expected {
		t.Fatal("docs/commands.md differs from the program's help; run `go generate ./cmd/pumalo`")
	}
}

func TestEveryCommandHasHelpWithAnExample(t *testing.T) {
	for _, command := range listCommands(newRootCommand(&environment{})) {
		stdout, _, exitCode := runInProcess(t, append(strings.Fields(command.CommandPath())[1:], "--help")...)
		assert.Equal(t, exitSuccess, exitCode, command.CommandPath())
		assert.NotEmpty(t, command.Short, command.CommandPath())
		assert.Contains(t, stdout, fmt.Sprintf("Examples:\n%s\n", command.Example), command.CommandPath())
		assert.Contains(t, command.Example, command.CommandPath())
	}
}
