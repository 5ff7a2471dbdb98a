// Package backup tests `pumalo backup` on real clusters.
package backup

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

var smallCluster = testcluster.Options{Ring: 1, Peers: 3, Mounts: 1}

// startCluster returns a shell in which $D has the arguments for a destination in $W, and $T is the directory of the test's scripts.
func startCluster(t *testing.T, options testcluster.Options) (*testcluster.Cluster, testshell.Shell) {
	testenv.RequireRoot(t)
	cluster, sh := testshell.StartCluster(t, options)
	cluster.WaitForFormatLevel()
	scripts, err := filepath.Abs("testdata")
	require.NoError(t, err)
	return cluster, sh.WithVariable("T", scripts).WithVariable("W", sh.Directory).
		WithVariable("D", fmt.Sprintf("%[1]s/destination --key-file %[1]s/key", sh.Directory))
}

// replaceCluster destroys cluster, and returns a new one with sh for it.
func replaceCluster(t *testing.T, cluster *testcluster.Cluster, sh testshell.Shell) (*testcluster.Cluster, testshell.Shell) {
	cluster.Wipe("ring1", "peer1", "peer2", "peer3")
	replacement := testcluster.Start(t, smallCluster)
	replacement.WaitForFormatLevel()
	return replacement, sh.WithSocket(replacement.GetNode("peer1").Socket).WithVariable("A", replacement.Mounts[0])
}

// describe returns one line for each entry at or below directory, which is a shell word and may be followed by options.
func describe(sh testshell.Shell, directory string) string {
	return sh.MustRun(`python3 $T/describe.py ` + directory)
}

type backupResult struct {
	ID          string   `json:"id"`
	CommitIndex uint64   `json:"commit_index"`
	FileCount   int      `json:"file_count"`
	Snapshots   []string `json:"snapshots"`
	AddedBytes  int      `json:"added_bytes"`
}

func createBackup(sh testshell.Shell, options string) backupResult {
	return testshell.DecodeOutput[backupResult](sh, `pumalo backup create $D --json `+options)
}
