package testshell

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

// Case is a subtest that has a directory of its own on a cluster that it shares with others.
type Case struct {
	Shell
	// A and B are that directory on peer1 and peer2, which the shell knows as $A and $B.
	A, B string
}

// RunCases runs parallel subtests on one cluster with two mounts.
func RunCases(t *testing.T, cases map[string]func(*testing.T, Case)) {
	cluster, shell := StartCluster(t, testcluster.Options{Mounts: 2})
	subtests := testenv.NewSubtestGroup(t)
	defer subtests.Wait()
	for name, run := range cases {
		subtests.Run(name, func(t *testing.T) {
			first, err := os.MkdirTemp(cluster.Mounts[0], "case")
			require.NoError(t, err)
			require.NoError(t, os.Chmod(first, 0o755))
			second := filepath.Join(cluster.Mounts[1], filepath.Base(first))
			run(t, Case{shell.WithTest(t).WithVariable("A", first).WithVariable("B", second), first, second})
		})
	}
}

// ReadRefusedSaves returns the contents that `pumalo conflicts` lists at or below path.
func (s Shell) ReadRefusedSaves(path string) []string {
	s.t.Helper()
	return s.readListedVersions("conflicts", path)
}

// ReadHistory returns the content of each version that `pumalo log` lists for path, newest first.
func (s Shell) ReadHistory(path string) []string {
	s.t.Helper()
	return s.readListedVersions("log", path)
}

func (s Shell) readListedVersions(command, path string) (contents []string) {
	s.t.Helper()
	type listedVersion struct {
		ID string `json:"version_id"`
	}
	for _, version := range DecodeOutput[[]listedVersion](s.WithVariable("LISTED_PATH", path), `pumalo `+command+` --json "$LISTED_PATH"`) {
		contents = append(contents, s.MustRun(`pumalo get --version `+version.ID))
	}
	return contents
}
