package encryption

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/testshell"
)

func waitUntilIntact(t *testing.T, sh testshell.Shell) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		if result := sh.RunScript(`pumalo fsck --read-data`); result.ExitCode != 0 {
			return errors.New(result.Stdout + result.Stderr)
		}
		return nil
	})
}

func TestRunningClusterConvertsAndLeavesNoPlaintext(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Ring: 1, Peers: 6, Mounts: 2})
	cluster.WaitForFormatLevel()
	storageless := cluster.AddStoragelessPeers(1, 0)[0].Name
	sh.MustRun(contentPrelude + `write_tree() { mkdir -p $1/SECRET-NAME-directory; write_lines SECRET-CONTENT-$1 200000 >$1/SECRET-NAME-directory/large
			echo SECRET-CONTENT-$1 >$1/SECRET-NAME-small; ln -s SECRET-NAME-target $1/link; }
		write_tree before; write_tree after; cp -r before $A; write_lines SECRET-CONTENT-replaced 50000 >$A/replaced; echo new >$A/replaced
		diff -r --no-dereference before $B/before`)
	sh.MustRun(`pumalo export /before exported --socket ` + cluster.GetNode(storageless).Socket)
	waitForMarker(t, cluster, "SECRET-CONTENT", "archive", "blocks", "cache")
	waitForMarker(t, cluster, "SECRET-NAME", "blocks", "cache")
	require.Empty(t, findMarker(t, cluster, encryption.KeyFileName, listPeerNames(cluster)...))
	require.Empty(t, findMarker(t, cluster, ".enc-", listPeerNames(cluster)...))
	sh.AssertOutput(`pumalo ring encryption status --config $RING_CONFIG; pumalo status | grep -c Encryption || true`, "disabled\n0")

	// A writer and a reader run through the switch.
	load := sh.NewCommand(contentPrelude + `for ((count = 1; ; count++)); do write_lines SECRET-CONTENT-$count 5000 >$A/during
		write_lines SECRET-CONTENT-$count 5000 | cmp - $B/during; [ ! -e stop ] || break; sleep 0.1; done`)
	var loadOutput bytes.Buffer
	load.Stdout, load.Stderr = &loadOutput, &loadOutput
	require.NoError(t, load.Start())
	sh.AssertOutput(`for repetition in 1 2; do pumalo ring encryption enable --json --config $RING_CONFIG | tr -d ' \n'; done; pumalo ring encryption status --config $RING_CONFIG`,
		`{"is_enabled":true}{"is_enabled":true}enabled`)
	assert.Regexp(t, `Encryption: +(converting, \d+% done|all 7)`, sh.MustRun(`pumalo status --peers`))
	waitUntilEncrypted(t, cluster)
	sh.MustRun(`touch stop`)
	require.NoError(t, load.Wait(), "%s", &loadOutput)
	require.Empty(t, findMarker(t, cluster, "SECRET", listPeerNames(cluster)...), "as soon as the status says so")
	assert.Regexp(t, `Encryption: +all 7 answering peers are encrypted`, sh.MustRun(`pumalo status`))

	for _, added := range []string{cluster.AddPeer().Name, cluster.AddStoragelessPeers(1, 0)[0].Name, storageless} {
		require.FileExists(t, filepath.Join(cluster.GetNode(added).DataDirectory, encryption.KeyFileName), "before it is ready")
		sh.MustRun(`rm -r exported; pumalo export /before exported --socket ` + cluster.GetNode(added).Socket + `; diff -r --no-dereference -x '.pumalo*' before exported`)
	}
	sh.MustRun(`pumalo import after /after; diff -r --no-dereference -x '.pumalo*' after $B/after`)
	waitUntilArchived(t, cluster)
	cluster.Stop(listPeerNames(cluster)...)
	require.Empty(t, findMarker(t, cluster, "SECRET", listPeerNames(cluster)...))
	require.Subset(t, findMarker(t, cluster, ".enc-", listPeerNames(cluster)...), []string{"archive", "blocks", "cache"})

	cluster.Restart(listPeerNames(cluster)...)
	sh.MustRun(`diff -r --no-dereference before $B/before; diff -r --no-dereference -x '.pumalo*' after $A/after`)
	assert.Contains(t, sh.ReadHistory("/replaced"), sh.MustRun(contentPrelude+`write_lines SECRET-CONTENT-replaced 50000`))
	waitUntilIntact(t, sh)
	requireNoDamage(t, cluster)
}

func TestKillsDuringTheConversionLoseNothing(t *testing.T) {
	// With three peers each has every block, so that repair cannot hide a loss: nothing is copied while only one runs.
	cluster, sh := startCluster(t, testcluster.Options{Ring: 1, Peers: 3})
	files := map[string][]byte{}
	for index := range 8 { // Each restart begins a segment.
		path := fmt.Sprint("/SECRET-", index)
		files[path] = generateContent(path, 6<<20)
		saveFile(t, cluster.Connect("peer1"), path, files[path])
		cluster.Restart("peer2")
	}
	enableAtMembers(t, cluster)
	cutPower(cluster, listPeerNames(cluster)...)

	directory, interruptedCount := cluster.GetNode("peer2").DataDirectory, 0
	measureSegments := func() (plaintextBytes, encryptedBytes int64) {
		usage, err := encryption.MeasureFiles(directory, []string{"blocks/*.segment"})
		require.NoError(t, err)
		return usage.PlaintextBytes, usage.EncryptedBytes
	}
	for plaintextBytes, initialBytes := measureSegments(); plaintextBytes > 0; plaintextBytes, initialBytes = measureSegments() {
		ctx, cancel := context.WithCancel(t.Context())
		var start sync.WaitGroup
		peer := cluster.GetNode("peer2")
		start.Go(func() { _ = cluster.Start(ctx, peer) }) // The conversion may begin before the peer is ready.
		for deadline := time.Now().Add(testcluster.Timeout); ; goroutine.Sleep(ctx, time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "the conversion makes no progress")
			// The kill comes within a segment of 6 MiB, whose batches have 1 MiB.
			if remainingBytes, encryptedBytes := measureSegments(); encryptedBytes > initialBytes+4<<20 || remainingBytes == 0 {
				break
			}
		}
		cutPower(cluster, "peer2")
		cancel()
		start.Wait()
		cutPower(cluster, "peer2") // The start may have repeated itself.
		interruptedCount++
	}
	t.Logf("the conversion was interrupted %d times", interruptedCount)
	require.Greater(t, interruptedCount, 1)

	cluster.Restart("peer2")
	for path, content := range files {
		requireContent(t, cluster.Connect("peer2"), path, content)
	}
	cluster.Restart("peer1", "peer3")
	waitUntilEncrypted(t, cluster)
	waitUntilIntact(t, sh)
	require.Empty(t, findMarker(t, cluster, "SECRET", listPeerNames(cluster)...))
	requireNoDamage(t, cluster)
}

func TestUnsavedFilesAndLogsHaveNoPlaintext(t *testing.T) {
	testenv.RequireKeyring(t)
	cluster, sh := startCluster(t, testcluster.Options{Ring: 1, Peers: 3, Mounts: 1})
	// failSave leaves a file in the spool of peer1, which it kills.
	failSave := func(marker string) []byte {
		content := generateContent(marker+"-CONTENT", 2<<20)
		file, err := os.Create(filepath.Join(cluster.Mounts[0], marker+"-NAME"))
		require.NoError(t, err)
		_, err = file.Write(content)
		require.NoError(t, err)
		cluster.Kill("ring1")
		require.Error(t, file.Close())
		cluster.Kill("peer1")
		spooled, err := os.ReadDir(filepath.Join(cluster.GetNode("peer1").DataDirectory, "unsaved"))
		require.NoError(t, err)
		require.Len(t, spooled, 1)
		return content
	}
	requireConflict := func(path string, expected []byte) {
		peer := cluster.Connect("peer2")
		testcluster.WaitUntil(t, func() error {
			conflicts, err := peer.ListConflicts(t.Context())
			for _, conflict := range conflicts {
				if conflict.Path == path {
					requireContent(t, peer, getVersionPath(conflict.VersionID), expected)
					return nil
				}
			}
			return errors.Join(err, fmt.Errorf("%s is not among the conflicts %+v", path, conflicts))
		})
	}

	earlier := failSave("EARLIER")
	require.Contains(t, findMarker(t, cluster, "EARLIER-CONTENT", "peer1"), "unsaved")
	require.Contains(t, findMarker(t, cluster, "EARLIER-NAME", "peer1"), "log")
	cluster.Restart("ring1")
	cluster.WaitUntilLeaderIsKnown("peer2")
	encryptCluster(t, cluster)
	require.Equal(t, []string{"log"}, findMarker(t, cluster, "EARLIER", listPeerNames(cluster)...), "the peer does not own its earlier log")
	requireConflict("/EARLIER-NAME", earlier)

	later := failSave("SECRET")
	require.Empty(t, findMarker(t, cluster, "SECRET", listPeerNames(cluster)...))
	for path, data := range readFiles(t, filepath.Join(cluster.GetNode("peer1").DataDirectory, "unsaved")) {
		require.False(t, bytes.Contains(data, []byte("format_version")), "the header of %s, which has the name in Base64", path)
	}
	peer := cluster.GetNode("peer1")
	assert.Contains(t, sh.MustRun(`pumalo peer decrypt-log --config `+peer.ConfigPath+` <`+peer.LogPath), `"path":"/SECRET-NAME"`)
	cutPower(cluster, "peer1")
	sh.AssertFailure(`pumalo peer decrypt-log --config `+peer.ConfigPath+` <`+peer.LogPath, 5, "once the peer has started")
	cluster.Restart("ring1", "peer1")
	requireConflict("/SECRET-NAME", later)
}

func getVersionPath(versionID client.VersionID) string {
	return "/.pumalo/versions/" + versionID.String()
}

func TestPurgeCollectionBackupAndArchiveWork(t *testing.T) {
	cluster, sh := startCluster(t, testcluster.Options{Ring: 1, Peers: 6})
	encryptCluster(t, cluster)
	peer, kept := cluster.Connect("peer1"), generateContent("SECRET-kept", 2<<20)
	saveFile(t, peer, "/kept", kept)
	purged := saveFile(t, peer, "/purged", generateContent("SECRET-purged", 20<<20))
	saveFile(t, peer, "/removed", generateContent("SECRET-removed", 20<<20))
	waitUntilArchived(t, cluster)
	requireStoredBytesBelow := func(limit int64, script string) {
		testcluster.WaitUntil(t, func() error {
			sh.RunScript(script)
			status, err := peer.GetStatus(t.Context())
			if err == nil && status.UsedBytes >= limit {
				err = fmt.Errorf("the peers store %d bytes, expected less than %d", status.UsedBytes, limit)
			}
			return err
		})
	}
	sh.MustRun(`pumalo purge --yes --accept-data-loss /purged`)
	require.NotZero(t, cluster.Run("peer2", "get", getVersionPath(purged), "-").ExitCode)
	requireStoredBytesBelow(70<<20, `true`)
	require.NoError(t, peer.Remove(t.Context(), "/removed"))
	sh.MustRun(`pumalo ring retention 2s --config $RING_CONFIG`)
	requireStoredBytesBelow(8<<20, `pumalo gc`)

	sh.MustRun(`pumalo ring retention 1h --config $RING_CONFIG; pumalo backup create destination --key-file key; pumalo backup restore destination /restored --key-file key`)
	requireContent(t, cluster.Connect("peer2"), "/restored/kept", kept)
	waitUntilArchived(t, cluster)
	waitUntilIntact(t, sh)

	// Only the fragments remain.
	cutPower(cluster, listPeerNames(cluster)...)
	require.Empty(t, findMarker(t, cluster, "SECRET", listPeerNames(cluster)...))
	for _, described := range cluster.GetPeers() {
		for _, subdirectory := range []string{"blocks", "cache"} {
			require.NoError(t, os.RemoveAll(filepath.Join(described.DataDirectory, subdirectory)))
		}
	}
	cluster.Restart(listPeerNames(cluster)...)
	requireContent(t, cluster.Connect("peer3"), "/kept", kept)
	requireNoDamage(t, cluster)
}
