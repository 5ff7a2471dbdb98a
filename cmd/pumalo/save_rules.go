package main

import (
	"context"
	"io"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/errkind"
)

func init() { registerCommand(groupOperation, newSaveRulesCommand) }

type saveRulesJSON struct {
	ScenePatterns          []string `json:"scene_patterns"`
	DescriptorOnlyPatterns []string `json:"descriptor_only_patterns"`
	LogPatterns            []string `json:"log_patterns"`
}

func newSaveRulesCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "save-rules",
		Short: "Show or change how strictly mounts check saves, by file name",
		Long: `A mount refuses a save if someone else has saved the file since the saving process last read it. Three rules
change that for the file names that match a pattern, without regard to case:

  scene            Stricter. A process's own save counts as a read, and renaming the file away or removing it
                   is checked too. The same user's other programs count as someone else. For formats that an
                   application holds in memory and saves whole.
  descriptor-only  Looser. A save is refused only if the file changed while it was open for writing. For files
                   on which the last writer should win. It takes precedence.
  log              Sequential writes are appends, as with >>: they are saved about once a second, and never stale.

The rules belong to the cluster, and a change reaches every mount within ten seconds. Only root and the user
that runs the peer may change them.`,
		Example: "  pumalo save-rules list\n  pumalo save-rules add '*.sbs'",
	}
	command.AddCommand(newSaveRulesListCommand(env), newSaveRulesAddCommand(env), newSaveRulesRemoveCommand(env))
	return command
}

func newSaveRulesListCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the patterns of each rule",
		Example: "  pumalo save-rules list --json",
		Args:    requireArguments(0, 0),
	}
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		_, rules, err := loadSaveRules(command.Context(), env)
		if err != nil {
			return err
		}
		result := saveRulesJSON{append([]string{}, rules.ScenePatterns...), append([]string{}, rules.DescriptorOnlyPatterns...), append([]string{}, rules.LogPatterns...)}
		return env.printResult(result, func(output io.Writer) {
			printLine(output, "scene:\t%s", formatName(strings.Join(rules.ScenePatterns, " ")))
			printLine(output, "descriptor-only:\t%s", formatName(strings.Join(rules.DescriptorOnlyPatterns, " ")))
			printLine(output, "log:\t%s", formatName(strings.Join(rules.LogPatterns, " ")))
		})
	}
	return command
}

func newSaveRulesAddCommand(env *environment) *cobra.Command {
	var isDescriptorOnly, isLog bool
	command := &cobra.Command{
		Use:     "add PATTERN...",
		Short:   "Give file name patterns the scene rule, or another one",
		Example: "  pumalo save-rules add '*.sbs' '*.aep'\n  pumalo save-rules add --descriptor-only '*.cache'",
		Args:    requireArguments(1, -1),
	}
	command.Flags().BoolVar(&isDescriptorOnly, "descriptor-only", false, "use the descriptor-only rule")
	command.Flags().BoolVar(&isLog, "log", false, "use the log rule")
	command.MarkFlagsMutuallyExclusive("descriptor-only", "log")
	command.RunE = func(command *cobra.Command, patterns []string) error {
		peer, rules, err := loadSaveRules(command.Context(), env)
		if err != nil {
			return err
		}
		rulePatterns := &rules.ScenePatterns
		if isDescriptorOnly {
			rulePatterns = &rules.DescriptorOnlyPatterns
		} else if isLog {
			rulePatterns = &rules.LogPatterns
		}
		for _, pattern := range patterns {
			removePattern(&rules, pattern)
			*rulePatterns = append(*rulePatterns, pattern)
		}
		return peer.SetSaveRules(command.Context(), rules)
	}
	return command
}

func newSaveRulesRemoveCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "remove PATTERN...",
		Short:   "Return file name patterns to the default check",
		Example: "  pumalo save-rules remove '*.psd'",
		Args:    requireArguments(1, -1),
		RunE: func(command *cobra.Command, patterns []string) error {
			peer, rules, err := loadSaveRules(command.Context(), env)
			if err != nil {
				return err
			}
			for _, pattern := range patterns {
				if !removePattern(&rules, pattern) {
					return addHint(errkind.NotFound.Errorf("no rule has the pattern %q", pattern), "`pumalo save-rules list` shows the patterns.")
				}
			}
			return peer.SetSaveRules(command.Context(), rules)
		},
	}
}

func loadSaveRules(ctx context.Context, env *environment) (*client.Client, client.SaveRules, error) {
	peer, err := env.connect(ctx)
	if err != nil {
		return nil, client.SaveRules{}, err
	}
	rules, err := peer.GetSaveRules(ctx)
	return peer, rules, err
}

// removePattern reports whether any rule had pattern.
func removePattern(rules *client.SaveRules, pattern string) (wasPresent bool) {
	for _, patterns := range []*[]string{&rules.ScenePatterns, &rules.DescriptorOnlyPatterns, &rules.LogPatterns} {
		previousCount := len(*patterns)
		*patterns = slices.DeleteFunc(*patterns, func(other string) bool { return strings.EqualFold(other, pattern) })
		wasPresent = wasPresent || len(*patterns) < previousCount
	}
	return wasPresent
}
