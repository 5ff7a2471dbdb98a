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

func TestBackupFollowsSymbolicLinksAndKeepsOtherFiles(t *testing.T) {
	t.Parallel()
	cluster, other := testcluster.Start(t, testcluster.Options{Ring: 1, Peers: 3}), testcluster.Start(t, testcluster.Options{Ring: 1, Peers: 3})
	configPath, directory := cluster.GetNode("ring1").ConfigPath, t.TempDir()
	linkPath, targetPath := filepath.Join(directory, "link"), filepath.Join(directory, "target")
	require.NoError(t, os.Symlink("target", linkPath))
	var previous []byte
	for _, path := range []string{"/first", "/second"} {
		saveFile(t, cluster.Connect("peer1"), path)
		cluster.Program.MustRun(t, "ring", "backup", linkPath, "--config", configPath)
		backup, err := os.ReadFile(targetPath)
		require.NoError(t, err)
		require.False(t, bytes.Equal(previous, backup))
		previous = backup
	}
	requireFailure(t, other.Program.Run(t, "ring", "backup", linkPath, "--config", other.GetNode("ring1").ConfigPath), 1, "another cluster")
}

// collectAllBut shortens the retention period, and collects until the peers store no other file's content than kept's.
func collectAllBut(t *testing.T, cluster *testcluster.Cluster, kept savedFile) {
	peer := cluster.Connect("peer1")
	cluster.Program.MustRun(t, "ring", "retention", "2s", "--config", cluster.GetNode("ring1").ConfigPath)
	testcluster.WaitUntil(t, func() error {
		cluster.Run("peer1", "gc")
		if usedBytes := getStatus(t, peer).UsedBytes; usedBytes > int64(7*len(kept.content)/2) {
			return fmt.Errorf("the peers store %d bytes, expected three copies of one file", usedBytes)
		}
		return nil
	})
}

// restoreSingleMember restores a ring of one member, and restarts the peers without their caches.
func restoreSingleMember(t *testing.T, cluster *testcluster.Cluster, backupPath string) {
	require.NoError(t, cluster.Down(t.Context()))
	cluster.Wipe("ring1")
	for _, peer := range cluster.GetPeers() {
		require.NoError(t, os.RemoveAll(filepath.Join(peer.DataDirectory, "cache")))
	}
	cluster.Program.MustRun(t, "ring", "restore", backupPath, "--config", cluster.GetNode("ring1").ConfigPath)
	require.NoError(t, cluster.Up(t.Context()))
}

func TestBackupOlderThanTheRetentionPeriodRestoresItsTree(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Ring: 1, Peers: 3})
	peer, configPath, backupPath := cluster.Connect("peer1"), cluster.GetNode("ring1").ConfigPath, filepath.Join(t.TempDir(), "backup")
	kept := saveFile(t, peer, "/kept")
	cluster.Program.MustRun(t, "ring", "backup", backupPath, "--config", configPath)
	expired := saveFile(t, peer, "/expired")
	require.Zero(t, cluster.Run("peer1", "rm", kept.path, expired.path).ExitCode)
	collectAllBut(t, cluster, kept)
	restoreSingleMember(t, cluster, backupPath)
	kept.requireReadable(t, cluster.Connect("peer2"))
}

func TestRevocationSurvivesJoinAndRestore(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Ring: 1})
	program, configPath, backupPath := cluster.Program, cluster.GetNode("ring1").ConfigPath, filepath.Join(t.TempDir(), "backup")
	program.MustRun(t, "ring", "backup", backupPath, "--config", configPath)
	member, memberDirectory := loadCredentials(t, cluster, "ring1")
	program.MustRun(t, "ring", "revoke", "peer4", "--config", configPath)
	waitForRevokedKey := func(name string) {
		testcluster.WaitUntil(t, func() error {
			if saved, _ := loadCredentials(t, cluster, name); len(saved.ListRevokedKeys()) == 0 {
				return fmt.Errorf("%s knows no revoked key", name)
			}
			return nil
		})
	}
	waitForRevokedKey("ring1")
	cluster.Restart("peer1")
	waitForRevokedKey("peer1")
	cluster.Stop(getNames(cluster.GetPeers())...)
	token := strings.TrimSpace(program.MustRun(t, "ring", "token", "--config", configPath))
	program.MustRun(t, "join", token, "--name", "peer1", "--config", cluster.GetNode("peer1").ConfigPath)
	rejoined, _ := loadCredentials(t, cluster, "peer1")
	require.Len(t, rejoined.ListRevokedKeys(), 1)

	cluster.Wipe("ring1")
	require.NoError(t, member.Save(memberDirectory)) // As on a new machine, only the peers know the revocation.
	program.MustRun(t, "ring", "restore", backupPath, "--config", configPath)
	cluster.Restart("ring1", "peer1")
	waitForRevokedKey("ring1")
	require.Regexp(t, `peer4 +peer +revoked`, program.MustRun(t, "ring", "nodes", "--config", configPath))
}

func TestSnapshotRestoresDirectoriesThatAnEarlierBackupHasLost(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Ring: 1, Peers: 3})
	peer, configPath, directory := cluster.Connect("peer1"), cluster.GetNode("ring1").ConfigPath, t.TempDir()
	runCommand := func(arguments ...string) {
		result := cluster.Run("peer1", arguments...)
		require.Zero(t, result.ExitCode, "%v: %s", arguments, result.Stderr)
	}
	runCommand("mkdir", "-p", "/show/shot")
	kept := saveFile(t, peer, "/show/shot/kept")
	runCommand("snapshot", "create", "nightly")
	// The root of the first backup is lost. That of the second survives, and its subdirectories are lost.
	for index, paths := range [][]string{{"/first", "/show/shot/first"}, {"/second", "/show/added/second", "/show/shot/second"}} {
		runCommand(append([]string{"mkdir", "-p"}, paths...)...)
		cluster.Program.MustRun(t, "ring", "backup", filepath.Join(directory, fmt.Sprint(index)), "--config", configPath)
	}
	runCommand("mkdir", "/show/added/third", "/show/shot/third")
	runCommand("snapshot", "delete", "ring-backup")
	expired := saveFile(t, peer, "/show/shot/expired")
	runCommand("rm", expired.path)
	collectAllBut(t, cluster, kept)

	for index := range 2 {
		restoreSingleMember(t, cluster, filepath.Join(directory, fmt.Sprint(index)))
		require.Equal(t, 4, cluster.Run("peer1", "ls", "/show/shot").ExitCode)
		runCommand("restore", "/", "--at", "nightly")
		kept.requireReadable(t, cluster.Connect("peer2"))
		require.Equal(t, "shot", strings.Trim(cluster.Run("peer2", "ls", "/show").Stdout, "/\n"))
		runCommand("mkdir", "/show/shot/later")
	}
}

func TestExportOfAnOlderBackupDoesNotReplaceSavesOfANewerOne(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Ring: 1, Peers: 3})
	configPath, directory := cluster.GetNode("ring1").ConfigPath, t.TempDir()
	source, exported := filepath.Join(directory, "source"), filepath.Join(directory, "exported")
	require.NoError(t, os.Mkdir(source, 0o755))
	for _, name := range []string{"older", "newer"} {
		require.NoError(t, os.WriteFile(filepath.Join(source, "scene"), []byte(name), 0o644))
		require.Zero(t, cluster.Run("peer1", "publish", source, "/shot").ExitCode)
		cluster.Program.MustRun(t, "ring", "backup", filepath.Join(directory, name), "--config", configPath)
	}
	restoreSingleMember(t, cluster, filepath.Join(directory, "older"))
	require.Zero(t, cluster.Run("peer1", "export", "/shot", exported).ExitCode)
	restoreSingleMember(t, cluster, filepath.Join(directory, "newer"))
	require.NoError(t, os.WriteFile(filepath.Join(exported, "scene"), []byte("edit of older"), 0o644))
	requireFailure(t, cluster.Run("peer1", "publish", exported, "/shot"), 3, "stale")
}
