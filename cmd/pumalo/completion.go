package main

import (
	"context"
	"path"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// completionTimeout keeps the shell responsive when the cluster is down or the directory is huge.
const completionTimeout = 2 * time.Second

func init() { registerCommand(groupOperation, newCompletionCommand) }

func newCompletionCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:   "completion SHELL",
		Short: "Print the completion script for bash, zsh or fish",
		Long:  "Completion prints a script that completes commands, flags and paths in the tree. SHELL is bash, zsh or fish.",
		Example: `  source <(pumalo completion bash)
  pumalo completion zsh > "${fpath[1]}/_pumalo"
  pumalo completion fish > ~/.config/fish/completions/pumalo.fish`,
		Args:      requireArguments(1, 1),
		ValidArgs: []string{"bash", "zsh", "fish"},
		RunE: func(command *cobra.Command, arguments []string) error {
			switch root := command.Root(); arguments[0] {
			case "bash":
				return root.GenBashCompletionV2(env.stdout, true)
			case "zsh":
				return root.GenZshCompletion(env.stdout)
			case "fish":
				return root.GenFishCompletion(env.stdout, true)
			}
			return newUsageError("SHELL is %q, expected bash, zsh or fish", arguments[0])
		},
	}
}

// addCompletion completes the WHEN flags of command, and the arguments that its Use line names as tree paths.
func addCompletion(env *environment, command *cobra.Command) {
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if _, isWhen := flag.Value.(*whenFlag); isWhen {
			choices := cobra.FixedCompletions([]string{"now", "yesterday", "last-known"}, cobra.ShellCompDirectiveNoFileComp)
			_ = command.RegisterFlagCompletionFunc(flag.Name, choices) // fails only if the command has its own
		}
	})
	if command.ValidArgsFunction != nil || command.ValidArgs != nil {
		return
	}
	command.ValidArgsFunction = func(command *cobra.Command, arguments []string, prefix string) ([]string, cobra.ShellCompDirective) {
		switch getParameterName(command.Use, len(arguments)) {
		case "PATH", "SOURCE", "DESTINATION":
			return completeTreePath(command.Context(), env, prefix)
		case "":
			return nil, cobra.ShellCompDirectiveNoFileComp
		}
		return nil, cobra.ShellCompDirectiveDefault
	}
}

// getParameterName returns the name that useLine gives the positional argument at index, or "" if there is none.
// Of alternatives such as "{PATH | --version VERSION}" it takes the first.
func getParameterName(useLine string, index int) string {
	if before, alternatives, hasAlternatives := strings.Cut(useLine, " | "); hasAlternatives {
		_, after, _ := strings.Cut(alternatives, "}")
		useLine = before + after
	}
	for parameterIndex, parameter := range strings.Fields(useLine)[1:] {
		if parameterIndex == index || strings.Contains(parameter, "...") {
			return strings.Trim(parameter, "[]{.")
		}
	}
	return ""
}

// completeTreePath lists the tree's names that start with prefix. If there is none the shell completes local names,
// which leads into a mount.
func completeTreePath(ctx context.Context, env *environment, prefix string) (candidates []string, directive cobra.ShellCompDirective) {
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	directory, namePrefix := path.Split(prefix)
	peer, treePath, err := env.connectToPath(ctx, directory+".")
	if err != nil {
		return nil, cobra.ShellCompDirectiveDefault
	}
	for info, err := range peer.List(ctx, treePath) {
		if err != nil {
			break
		}
		// The completion protocol separates its fields with tabs and newlines, so it cannot carry every name.
		if !strings.HasPrefix(info.Name, namePrefix) || formatName(info.Name) != info.Name {
			continue
		}
		candidate := directory + info.Name
		if directive |= cobra.ShellCompDirectiveNoFileComp; info.IsDir() {
			candidate += "/"
			directive |= cobra.ShellCompDirectiveNoSpace
		}
		candidates = append(candidates, candidate)
	}
	return candidates, directive
}
