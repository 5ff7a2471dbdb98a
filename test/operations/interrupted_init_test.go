package operations

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
)

func TestKilledInitFromABackupCanBeRepeated(t *testing.T) {
	t.Parallel()
	cluster, directory := testcluster.Start(t, testcluster.Options{Ring: 1}), t.TempDir()
	backupPath := filepath.Join(directory, "backup")
	cluster.Program.MustRun(t, "ring", "backup", backupPath, "--config", cluster.GetNode("ring1").ConfigPath)
	cluster.Kill("ring1")
	backup, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	arguments := []string{"init", "--name", "new", "--address", cluster.GetNode("ring1").Address, "--config", directory + "/ring.toml", "--dir", directory + "/state", "--backup"}

	interrupted := exec.CommandContext(t.Context(), string(cluster.Program), append(arguments, "/dev/stdin")...)
	input, err := interrupted.StdinPipe()
	require.NoError(t, err)
	require.NoError(t, interrupted.Start())
	_, err = input.Write(backup[:len(backup)/2])
	require.NoError(t, err)
	require.Eventually(t, func() bool {
		_, err := os.Stat(directory + "/state/data/ring/incoming")
		return err == nil
	}, testcluster.Timeout, 10*time.Millisecond)
	require.NoError(t, interrupted.Process.Kill())
	require.Error(t, interrupted.Wait())

	cluster.Program.MustRun(t, append(arguments, backupPath)...)
}

func TestInitSyncsTheParentOfEachNewDirectory(t *testing.T) {
	t.Parallel()
	testenv.RequirePrograms(t, "strace")
	directory := t.TempDir()
	trace, err := exec.Command("strace", "-f", "-y", "-e", "trace=mkdirat,fsync", string(testcluster.InstallProgram(t)),
		"init", "--name", "ring1", "--address", "127.0.0.1:1", "--config", directory+"/ring.toml", "--dir", directory+"/state").CombinedOutput()
	require.NoError(t, err, "%s", trace)
	for _, name := range []string{"data", "credentials"} {
		require.Regexp(t, `(?s)mkdirat\([^\n]*/state/`+name+`".*fsync\(\d+<[^>]*/state>`, string(trace))
	}
}
