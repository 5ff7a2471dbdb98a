package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/quantity"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

func init() { registerCommand(groupControl, newQuotaCommand) }

type quotaJSON struct {
	Path       jsonName `json:"path"`
	LimitBytes int64    `json:"limit_bytes"`
	UsedBytes  int64    `json:"used_bytes"`
}

func newQuotaJSON(quota client.Quota) quotaJSON {
	return quotaJSON{jsonName(quota.Path), quota.LimitBytes, quota.UsedBytes}
}

func newQuotaCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "quota",
		Short: "Limit the space below a directory",
		Long: `A quota limits what ` + "`pumalo du`" + ` shows for a directory: its current files, and the history and snapshots that they retain.
A write that does not fit fails with "Disk quota exceeded", for root too. Reads, deletions and renames inside the directory still work.
Deleted files count until their history expires, or until ` + "`pumalo purge`" + ` removes it.`,
		Example: "  pumalo quota set /shows/a 5TB\n  pumalo quota list",
	}
	command.AddCommand(newQuotaSetCommand(env), newQuotaListCommand(env), newQuotaRemoveCommand(env))
	return command
}

func newQuotaSetCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:   "set DIRECTORY SIZE",
		Short: "Give a directory a quota, or change it",
		Long: `Set is for root, and is recorded. Quotas can be nested, and each applies. Only root can then rename the directory or
one above it, and nobody can remove it. The cluster's first quota or du waits for a count of the whole tree.`,
		Example: "  pumalo quota set /shows/a/renders 500GiB",
		Args:    requireArguments(2, 2),
		RunE: func(command *cobra.Command, arguments []string) error {
			limit, err := quantity.ParseSize(arguments[1])
			if err != nil {
				return newUsageError("SIZE: %w", err)
			}
			peer, treePath, err := env.connectToPath(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			status := env.startProgress("Counting")
			quota, err := peer.SetQuota(command.Context(), treePath, limit)
			if status.stop(); err != nil {
				return err
			}
			return env.printResult(newQuotaJSON(quota), func(output io.Writer) {
				printLine(output, "%s uses %s of its quota of %s.", formatName(quota.Path), formatSize(quota.UsedBytes), formatSize(quota.LimitBytes))
			})
		},
	}
	env.addJSONFlag(command)
	return command
}

func newQuotaListCommand(env *environment) *cobra.Command {
	command := &cobra.Command{
		Use:     "list",
		Short:   "List the quotas and their usage",
		Example: "  pumalo quota list --json",
		Args:    requireArguments(0, 0),
		RunE: func(command *cobra.Command, _ []string) error {
			peer, err := env.connect(command.Context())
			if err != nil {
				return err
			}
			quotas, err := peer.ListQuotas(command.Context())
			if err != nil {
				return err
			}
			return env.printResult(sliceutil.Map(quotas, newQuotaJSON), func(output io.Writer) {
				printLine(output, "DIRECTORY\tUSED\tLIMIT\tUSE")
				for _, quota := range quotas {
					use := "full"
					if quota.UsedBytes < quota.LimitBytes {
						use = fmt.Sprintf("%d%%", int(100*float64(quota.UsedBytes)/float64(quota.LimitBytes)))
					}
					printLine(output, "%s\t%s\t%s\t%s", formatName(quota.Path), formatSize(quota.UsedBytes), formatSize(quota.LimitBytes), use)
				}
			})
		},
	}
	env.addJSONFlag(command)
	return command
}

func newQuotaRemoveCommand(env *environment) *cobra.Command {
	return &cobra.Command{
		Use:     "remove DIRECTORY",
		Short:   "Remove the quota of a directory",
		Example: "  pumalo quota remove /shows/a/renders",
		Args:    requireArguments(1, 1),
		RunE: func(command *cobra.Command, arguments []string) error {
			peer, treePath, err := env.connectToPath(command.Context(), arguments[0])
			if err != nil {
				return err
			}
			return peer.RemoveQuota(command.Context(), treePath)
		},
	}
}
