package encryption

import (
	"bytes"
	"errors"
	"flag"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client/ring"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/localcluster"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

var previousProgram = flag.String("previous-program", "", "path of a pumalo program of format level 5 or lower")

// requireUnchanged compares the files below directory with an earlier result of readFiles.
func requireUnchanged(t *testing.T, directory string, expected map[string][]byte) {
	t.Helper()
	files := readFiles(t, directory)
	for path, data := range expected {
		current, exists := files[path]
		require.True(t, exists && bytes.Equal(data, current), "%s has changed", path)
	}
}

func TestOneMemberUnlocksEveryPeerAfterAPowerCut(t *testing.T) {
	cluster, _ := startCluster(t, testcluster.Options{Peers: 3})
	encryptCluster(t, cluster)
	content, peerNames := generateContent("SECRET", 3<<20), listPeerNames(cluster)
	versionID := saveFile(t, cluster.Connect("peer1"), "/scene", content)
	cutPower(cluster, append(peerNames, "ring1", "ring2", "ring3")...)
	require.NoError(t, cluster.Down(t.Context())) // It removes the members' high-water marks.
	directory := cluster.GetNode("peer2").DataDirectory
	files := readFiles(t, directory)

	waitUntilReady := startInBackground(t, cluster, peerNames...)
	for _, name := range peerNames {
		waitForReason(t, cluster, name, "no ring member has supplied it")
	}
	requireUnchanged(t, directory, files)
	cluster.Restart("ring3")
	waitUntilReady()
	requireContent(t, cluster.Connect("peer2"), getVersionPath(versionID), content) // A path needs the ring's majority, as without encryption.

	cluster.Restart("ring1", "ring2")
	cluster.WaitUntilLeaderIsKnown("peer3")
	requireContent(t, cluster.Connect("peer3"), "/scene", content)
	requireNoDamage(t, cluster)
}

// The backup is older than the switch, and the new member has nothing but that file.
func TestRingFromItsBackupUnlocksEveryPeer(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Ring: 1, Peers: 3})
	content, member := generateContent("SECRET", 3<<20), cluster.GetNode("ring1")
	saveFile(t, cluster.Connect("peer1"), "/scene", content)
	sh.MustRun(`pumalo ring backup backup --config $RING_CONFIG`)
	encryptCluster(t, cluster)
	cutPower(cluster, listPeerNames(cluster)...)
	cluster.Wipe("ring1")
	require.NoError(t, cluster.Down(t.Context()))
	waitUntilReady := startInBackground(t, cluster, listPeerNames(cluster)...)
	waitForReason(t, cluster, "peer1", "no ring member has supplied it")

	sh.MustRun(`pumalo init --backup backup --name restored --config ring.toml --dir state --address ` + member.Address + ` --listen ` + member.Address +
		` --metrics ` + member.MetricsAddress + `; sed -i /runtime_directory/d ring.toml`)
	restored := sh.NewCommand(`exec pumalo ring run --config ring.toml`)
	require.NoError(t, restored.Start())
	t.Cleanup(func() { _ = restored.Wait() }) // The end of the test kills it.
	waitUntilReady()
	cluster.WaitUntilLeaderIsKnown("peer2")
	requireContent(t, cluster.Connect("peer2"), "/scene", content)
	testcluster.WaitUntil(t, func() error {
		isEnabled, err := ring.IsEncryptionEnabled(t.Context(), filepath.Join(sh.Directory, "ring.toml"))
		if err == nil && !isEnabled {
			err = errors.New("the peers have not restored the setting")
		}
		return err
	})
	requireNoDamage(t, cluster)
}

func TestRevokedPeerCannotReadItsDiskAfterAReboot(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Ring: 1, Peers: 4})
	encryptCluster(t, cluster)
	content, revoked := generateContent("SECRET", 8<<20), cluster.GetNode("peer4")
	saveFile(t, cluster.Connect("peer4"), "/scene", content)
	cutPower(cluster, "peer4", "peer3")
	sh.MustRun(`pumalo ring revoke peer4 --config $RING_CONFIG`)
	files := readFiles(t, revoked.DataDirectory)
	startInBackground(t, cluster, "peer4")
	waitForReason(t, cluster, "peer4", "no ring member has supplied it")
	requireContent(t, cluster.Connect("peer1"), "/scene", content)
	requireUnchanged(t, revoked.DataDirectory, files)
	require.Empty(t, findMarker(t, cluster, "SECRET", "peer4"))
	_, err := encryption.ReadKeyringSecret(revoked.DataDirectory)
	require.Error(t, err)

	// The credentials of a peer that is still enrolled do not unlock that disk either.
	enrolledDirectory := cluster.GetNode("peer3").DataDirectory
	sh.MustRun(`mv ` + enrolledDirectory + ` own; cp -a ` + revoked.DataDirectory + ` ` + enrolledDirectory)
	startInBackground(t, cluster, "peer3")
	waitForReason(t, cluster, "peer3", "belongs to another peer")
}

// All holders of every block are revoked and readmitted, so only their own disks have the data.
func TestReadmittedPeersKeepTheirBlocks(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Ring: 1, Peers: 3})
	encryptCluster(t, cluster)
	content, peerNames := generateContent("SECRET", 3<<20), listPeerNames(cluster)
	saveFile(t, cluster.Connect("peer1"), "/before", content)
	cluster.Stop(peerNames...)
	for _, name := range peerNames {
		enrollAgain(sh, cluster.GetNode(name), name)
	}
	cluster.Restart(peerNames...) // The keys are still in the keyring.
	cluster.WaitUntilLeaderIsKnown("peer1")
	requireContent(t, cluster.Connect("peer1"), "/before", content)

	cutPower(cluster, peerNames...)
	cluster.Restart(peerNames...)
	cluster.WaitUntilLeaderIsKnown("peer2")
	requireContent(t, cluster.Connect("peer2"), "/before", content)
	requireNoDamage(t, cluster)
}

// With the key from the keyring, the peer would accept blocks that it cannot read after a reboot.
func TestRenamedPeerWaitsBeforeAnyReboot(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Ring: 1, Peers: 4})
	encryptCluster(t, cluster)
	cluster.Stop("peer4")
	enrollAgain(sh, cluster.GetNode("peer4"), "renamed")
	startInBackground(t, cluster, "peer4")
	waitForReason(t, cluster, "peer4", "was created for peer4 of cluster ")
}

// enrollAgain revokes a stopped peer, and gives it new credentials under newName.
func enrollAgain(sh testshell.Shell, peer *localcluster.Node, newName string) {
	sh.MustRun(`pumalo ring revoke ` + peer.Name + ` --config $RING_CONFIG; rm -r ` + filepath.Join(filepath.Dir(peer.ConfigPath), "credentials") + `
		pumalo ring token --config $RING_CONFIG | pumalo join - --name ` + newName + ` --config ` + peer.ConfigPath)
}

func TestPeerWaitsForItsKeyFileAndDeletesNothing(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Ring: 1, Peers: 4})
	encryptCluster(t, cluster)
	content, directory := generateContent("SECRET", 8<<20), cluster.GetNode("peer2").DataDirectory
	saveFile(t, cluster.Connect("peer1"), "/scene", content)
	cutPower(cluster, "peer2")
	files := readFiles(t, directory)
	sh = sh.WithVariable("KEY_FILE", filepath.Join(directory, encryption.KeyFileName))

	sh.MustRun(`mv $KEY_FILE saved`)
	waitUntilReady := startInBackground(t, cluster, "peer2")
	waitForReason(t, cluster, "peer2", "disk-key.json is missing")
	saveFile(t, cluster.Connect("peer1"), "/meanwhile", generateContent("SECRET-meanwhile", 8<<20))
	sh.MustRun(`head -c 40 saved >$KEY_FILE`)
	waitForReason(t, cluster, "peer2", "is no key file")
	delete(files, filepath.Join(directory, encryption.KeyFileName))
	requireUnchanged(t, directory, files)

	sh.MustRun(`cp saved $KEY_FILE`)
	waitUntilReady()
	requireContent(t, cluster.Connect("peer2"), "/scene", content)
	waitUntilIntact(t, sh)
	requireNoDamage(t, cluster)
}

func TestReloadAndRestartNeedNoRingMember(t *testing.T) {
	testenv.RequireKeyring(t)
	cluster, sh := startCluster(t, testcluster.Options{Ring: 1, Peers: 3, Mounts: 1})
	encryptCluster(t, cluster)
	content, peer := generateContent("SECRET", 3<<20), cluster.GetNode("peer1")
	versionID := saveFile(t, cluster.Connect("peer2"), "/scene", content)
	unsaved, err := os.Create(filepath.Join(peer.Mount, "SECRET-unsaved"))
	require.NoError(t, err)
	defer unsaved.Close()
	_, err = unsaved.Write(content[:100_000])
	require.NoError(t, err)
	sh.MustRun(`pumalo peer reload --config ` + peer.ConfigPath)
	require.Empty(t, findMarker(t, cluster, "SECRET", "peer1"))
	require.NoError(t, unsaved.Close())
	requireContent(t, cluster.Connect("peer2"), "/SECRET-unsaved", content[:100_000])

	cluster.Kill("ring1", "peer2", "peer3")
	sh.MustRun(`pumalo peer reload --config ` + peer.ConfigPath)
	cluster.Restart("peer2")
	requireContent(t, cluster.Connect("peer2"), getVersionPath(versionID), content)

	user := sh.WithUser(testshell.OrdinaryUID)
	user.AssertOutput(`grep -c pumalo:disk-key /proc/keys || true`, "0")
	assert.NotEqual(t, "0", sh.MustRun(`grep -c pumalo:disk-key /proc/keys || true`))
	user.AssertFailure(`pumalo peer decrypt-log --config `+peer.ConfigPath+` </dev/null`, 1, "Run it as the user that runs the peer")
}

func TestEarlierReleaseIsUpgradedAndThenRefusesTheDisk(t *testing.T) {
	if *previousProgram == "" {
		testenv.SkipOptional(t, "the test needs an earlier release: go test ./test/encryption -run EarlierRelease -previous-program PATH")
	}
	previous := testcluster.Program(*previousProgram)
	cluster, sh := startCluster(t, testcluster.Options{Ring: 1, Peers: 3, PreviousProgram: previous})
	content, peer := generateContent("SECRET", 3<<20), cluster.GetNode("peer3")
	saveFile(t, cluster.Connect("peer1"), "/scene", content)
	cluster.Upgrade("ring1", "peer1", "peer2")
	cluster.WaitUntilLeaderIsKnown("peer1")
	sh.AssertFailure(`pumalo ring encryption enable --config $RING_CONFIG`, 1, "upgrade or revoke these nodes")
	sh = sh.WithVariable("CREDENTIALS", filepath.Join(filepath.Dir(peer.ConfigPath), "credentials"))
	sh.MustRun(`cp -a $CREDENTIALS earlier`)
	cluster.Upgrade("peer3")
	encryptCluster(t, cluster)

	cluster.Stop(listPeerNames(cluster)...)
	files := readFiles(t, peer.DataDirectory)
	result := previous.Run(t, "peer", "run", "--config", peer.ConfigPath)
	require.Contains(t, result.Stderr, "revoked.keys")
	sh.MustRun(`rm -r $CREDENTIALS; mv earlier $CREDENTIALS`)
	result = previous.Run(t, "peer", "run", "--config", peer.ConfigPath)
	require.Contains(t, result.Stderr, "segment file name")
	requireUnchanged(t, peer.DataDirectory, files)
	cluster.Restart("peer3")
	requireContent(t, cluster.Connect("peer3"), "/scene", content)
}
