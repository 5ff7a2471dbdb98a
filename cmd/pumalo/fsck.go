package main

import (
	"fmt"
	"io"

	"github.com/spf13/cobra"

	"github.com/pumalo/pumalo/client"
)

func init() { registerCommand(groupOperation, newFsckCommand) }

type problemJSON struct {
	Kind      string   `json:"kind"`
	Path      jsonName `json:"path,omitempty"`
	VersionID string   `json:"version_id,omitempty"`
	Detail    string   `json:"detail"`
}

type checkReportJSON struct {
	CommitIndex    client.CommitIndex `json:"commit_index"`
	FileCount      int64              `json:"file_count"`
	DirectoryCount int64              `json:"directory_count"`
	VersionCount   int64              `json:"version_count"`
	VerifiedBytes  int64              `json:"verified_bytes"`
	ProblemCount   int64              `json:"problem_count"`
	Problems       []problemJSON      `json:"problems"`
}

func newFsckCommand(env *environment) *cobra.Command {
	var options client.CheckOptions
	command := &cobra.Command{
		Use:   "fsck",
		Short: "Check the tree and the copies of every retained version",
		Long: `Fsck checks that every file is reachable from the root, that link counts and parent directories are right, and
that each block of each retained version has three copies. It verifies the hashes of metadata blocks, and with
--read-data those of all stored copies. The exit code is 1 if it finds a problem.

The cluster stays in use; only garbage collection waits. --timeout does not limit the check. Only root and the user
that runs the peer may run it.`,
		Example: "  pumalo fsck\n  pumalo fsck --read-data --json",
		Args:    requireArguments(0, 0),
	}
	command.Flags().BoolVar(&options.ReadData, "read-data", false, "have every peer read and verify all of its blocks; corrupt copies are replaced")
	env.addJSONFlag(command)
	command.RunE = func(command *cobra.Command, _ []string) error {
		peer, err := env.connect(command.Context())
		if err != nil {
			return err
		}
		status := env.startProgress("Checking")
		report, err := peer.Check(command.Context(), options)
		status.stop()
		if err != nil {
			return err
		}
		if err := printCheckReport(env, report); err != nil || report.ProblemCount == 0 {
			return err
		}
		return addHint(fmt.Errorf("problems found: %d", report.ProblemCount),
			"Start any peer that is down, wait until `pumalo status` shows no under-replicated bucket, and check again.")
	}
	return command
}

func printCheckReport(env *environment, report client.CheckReport) error {
	result := checkReportJSON{
		report.CommitIndex, report.FileCount, report.DirectoryCount, report.VersionCount, report.VerifiedBytes, report.ProblemCount, []problemJSON{},
	}
	for _, problem := range report.Problems {
		encoded := problemJSON{Kind: problem.Kind, Path: jsonName(problem.Path), Detail: problem.Detail}
		if !problem.VersionID.IsZero() {
			encoded.VersionID = problem.VersionID.String()
		}
		result.Problems = append(result.Problems, encoded)
	}
	return env.printResult(result, func(output io.Writer) {
		for _, problem := range report.Problems {
			subject := ""
			if problem.Path != "" {
				subject = formatName(problem.Path) + ": "
			}
			if !problem.VersionID.IsZero() {
				subject += "version " + problem.VersionID.String() + ": "
			}
			printLine(output, "%s: %s%s", problem.Kind, subject, sanitizeText(problem.Detail))
		}
		if omittedCount := report.ProblemCount - int64(len(report.Problems)); omittedCount > 0 {
			printLine(output, "%d more problems of the same kinds are not listed.", omittedCount)
		}
		printLine(output, "Checked %d files, %d directories and %d retained versions at commit %d.",
			report.FileCount, report.DirectoryCount, report.VersionCount, report.CommitIndex)
		if report.VerifiedBytes > 0 {
			printLine(output, "Verified %s of stored copies.", formatSize(report.VerifiedBytes))
		}
		if report.ProblemCount == 0 {
			printLine(output, "No problems found.")
		}
	})
}
