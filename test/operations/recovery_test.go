package operations

import (
	"bytes"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestRestoreFromBackup(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	program, configPath, directory := cluster.Program, cluster.GetNode("ring2").ConfigPath, t.TempDir()
	backupPath, damagedPath := filepath.Join(directory, "backup"), filepath.Join(directory, "damaged")
	before := saveFile(t, cluster.Connect("peer1"), "/before")
	requireFailure(t, program.Run(t, "ring", "backup", configPath, "--config", configPath), 1, "is not an earlier backup")
	program.MustRun(t, "ring", "backup", backupPath, "--config", configPath)
	saveFile(t, cluster.Connect("peer1"), "/after")

	requireFailure(t, program.Run(t, "ring", "restore", backupPath, "--config", configPath), 1, "is in use by process")
	cluster.Kill("ring1", "ring2", "ring3")
	requireFailure(t, program.Run(t, "ring", "restore", backupPath, "--config", configPath), 1, "already holds a ring member's data")
	cluster.Wipe("ring1", "ring2", "ring3")
	backup, err := os.ReadFile(backupPath)
	require.NoError(t, err)
	for _, damaged := range [][]byte{nil, backup[:len(backup)/2], slices.Concat(backup[:20], []byte{^backup[20]}, backup[21:])} {
		require.NoError(t, os.WriteFile(damagedPath, damaged, 0o600))
		requireFailure(t, program.Run(t, "ring", "restore", damagedPath, "--config", configPath), 1, "backup")
	}

	restore := exec.Command(string(program), "ring", "restore", "-", "--config", configPath)
	restore.Stdin = bytes.NewReader(backup)
	output, err := restore.CombinedOutput()
	require.NoError(t, err, "%s", output)
	cluster.Restart("ring1", "ring2", "ring3")
	waitForVoters(t, program, configPath, 3)
	cluster.Restart(getNames(cluster.GetPeers())...)
	peer := cluster.Connect("peer2")
	waitUntilHealthy(t, peer, 4)
	before.requireReadable(t, peer)
	_, err = peer.Stat(t.Context(), "/after")
	require.ErrorIs(t, err, client.ErrNotFound)
	saveFile(t, peer, "/after").requireReadable(t, cluster.Connect("peer3"))
}

func TestRecoverFromOneSurvivingDisk(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	peer := cluster.Connect("peer1")
	file := saveFile(t, peer, "/scene")
	survivor := getStatus(t, peer).Ring.Leader
	configPath := cluster.GetNode(survivor).ConfigPath
	cluster.Kill(survivor)
	cluster.Wipe(slices.DeleteFunc(getNames(cluster.GetRingMembers()), func(name string) bool { return name == survivor })...)

	requireFailure(t, cluster.Program.Run(t, "ring", "recover", "--config", configPath), 2, "--accept-data-loss")
	cluster.Program.MustRun(t, "ring", "recover", "--accept-data-loss", "--config", configPath)
	cluster.Restart(getNames(cluster.Nodes)...)
	waitForVoters(t, cluster.Program, configPath, 3)
	waitUntilHealthy(t, peer, 4)
	file.requireReadable(t, cluster.Connect("peer2"))
}

func TestTrustedDisksFormAMajorityAfterAReboot(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	file := saveFile(t, cluster.Connect("peer1"), "/scene")
	require.NoError(t, cluster.Down(t.Context())) // removes the high-water marks, as a reboot does
	cluster.Restart("ring1", "ring2")
	configPath := cluster.GetNode("ring1").ConfigPath
	testcluster.WaitUntil(t, func() error {
		if output := cluster.Program.MustRun(t, "ring", "status", "--config", configPath); !strings.Contains(output, "pumalo ring trust") {
			return fmt.Errorf("the status does not name the command:\n%s", output)
		}
		return nil
	})
	for _, name := range []string{"ring1", "ring2"} {
		cluster.Program.MustRun(t, "ring", "trust", name, "--accept-data-loss", "--config", configPath)
	}
	require.NoError(t, cluster.WaitForRing(t.Context()))
	cluster.Restart(getNames(cluster.GetPeers())...)
	file.requireReadable(t, cluster.Connect("peer2"))
}
