// Package encryption tests the encryption of the peers' disks, with the real program.
package encryption

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/client/ring"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/testshell"
)

// contentPrelude defines write_lines MARKER COUNT, whose output has MARKER in every block, slice and data fragment.
const contentPrelude = `write_lines() { seq -f "$1 %.0f" "$2"; }; `

// startCluster uses tmpfs, because a disk cache stores nothing on a nearly full file system.
func startCluster(t *testing.T, options testcluster.Options) (*testcluster.Cluster, testshell.Shell) {
	options.UsesTmpfs, options.Configure = true, func(_ string, config *node.Config) {
		if config.Peer != nil {
			config.Peer.ArchiveDelay, config.Peer.Timeout = node.Duration(time.Second), node.Duration(5*time.Second)
		}
	}
	cluster, sh := testshell.StartCluster(t, options)
	return cluster, sh.WithVariable("RING_CONFIG", cluster.GetNode("ring1").ConfigPath)
}

func listPeerNames(cluster *testcluster.Cluster) (names []string) {
	for _, peer := range cluster.GetPeers() {
		names = append(names, peer.Name)
	}
	return names
}

// enableAtMembers returns once every ring member would tell a starting peer of the setting.
func enableAtMembers(t *testing.T, cluster *testcluster.Cluster) {
	cluster.WaitForFormatLevel()
	require.NoError(t, ring.EnableEncryption(t.Context(), cluster.GetNode("ring1").ConfigPath))
	for _, member := range cluster.GetRingMembers() {
		testcluster.WaitUntil(t, func() error {
			_, err := os.Stat(filepath.Join(filepath.Dir(member.ConfigPath), "credentials", "encryption.required"))
			return err
		})
	}
}

// encryptCluster restarts the peers, which saves the wait for their next check-in.
func encryptCluster(t *testing.T, cluster *testcluster.Cluster) {
	enableAtMembers(t, cluster)
	cluster.Restart(listPeerNames(cluster)...)
	waitUntilEncrypted(t, cluster)
}

func waitUntilEncrypted(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	peer := cluster.Connect("peer1")
	testcluster.WaitUntil(t, func() error {
		status, err := peer.GetStatus(t.Context())
		if err == nil && (status.Encryption.Percent != 100 || len(status.Encryption.EncryptedPeers) != len(cluster.GetPeers())) {
			err = fmt.Errorf("the encryption is %+v", status.Encryption)
		}
		return err
	})
}

// cutPower kills nodes, and removes their keys from the kernel's keyring.
func cutPower(cluster *testcluster.Cluster, names ...string) {
	cluster.Kill(names...)
	for _, name := range names {
		encryption.RemoveKeyringSecret(cluster.GetNode(name).DataDirectory)
	}
}

// readFiles returns the regular files below directory by path, except for those that are removed meanwhile.
func readFiles(t *testing.T, directory string) map[string][]byte {
	files := map[string][]byte{}
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			files[path], err = os.ReadFile(path)
		}
		if errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return files
}

// findMarker searches all files of the named peers: data, credentials, logs and what is beside their sockets. It returns the
// names of the directories that have marker, and "log" for a log.
func findMarker(t *testing.T, cluster *testcluster.Cluster, marker string, peerNames ...string) (locations []string) {
	for _, name := range peerNames {
		peer := cluster.GetNode(name)
		for path, data := range readFiles(t, filepath.Dir(peer.ConfigPath)) {
			location := filepath.Base(filepath.Dir(path))
			if path == peer.LogPath {
				location = "log"
			}
			if bytes.Contains(data, []byte(marker)) || strings.Contains(path, marker) {
				locations = append(locations, location)
			}
		}
	}
	slices.Sort(locations)
	return slices.Compact(locations)
}

// waitForMarker waits until findMarker returns at least expectedLocations for all peers together.
func waitForMarker(t *testing.T, cluster *testcluster.Cluster, marker string, expectedLocations ...string) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		found := findMarker(t, cluster, marker, listPeerNames(cluster)...)
		if slices.ContainsFunc(expectedLocations, func(location string) bool { return !slices.Contains(found, location) }) {
			return fmt.Errorf("%q is in %v, expected %v", marker, found, expectedLocations)
		}
		return nil
	})
}

func waitUntilArchived(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	peer := cluster.Connect("peer1")
	testcluster.WaitUntil(t, func() error {
		status, err := peer.GetStatus(t.Context())
		if err == nil && (status.UnarchivedBytes > 0 || status.Archive.FragmentBytes == 0) {
			err = fmt.Errorf("%d bytes are unarchived, and the archive is %+v", status.UnarchivedBytes, status.Archive)
		}
		return err
	})
}

// startInBackground starts nodes, and returns a function that waits until they are ready.
func startInBackground(t *testing.T, cluster *testcluster.Cluster, names ...string) (waitUntilReady func()) {
	var starts errgroup.Group
	for _, name := range names {
		started := cluster.GetNode(name)
		starts.Go(func() error { return cluster.Start(t.Context(), started) })
	}
	t.Cleanup(func() { _ = starts.Wait() }) // The end of the test cancels a start that still waits.
	return func() { require.NoError(t, starts.Wait()) }
}

// waitForReason waits until a peer reports that it waits for its key, with a reason that contains expected.
func waitForReason(t *testing.T, cluster *testcluster.Cluster, name, expected string) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		response, err := http.Get("http://" + cluster.GetNode(name).MetricsAddress + node.ReadyPath)
		if err != nil {
			return err
		}
		defer response.Body.Close()
		phase, err := io.ReadAll(response.Body)
		if !bytes.HasPrefix(phase, []byte("waiting for the key of the encrypted disk: ")) || !bytes.Contains(phase, []byte(expected)) {
			return fmt.Errorf("%s reports %q, expected the reason %q", name, phase, expected)
		}
		return err
	})
}

func generateContent(marker string, size int) (content []byte) {
	for lineNumber := 0; len(content) < size; lineNumber++ {
		content = fmt.Appendln(content, marker, lineNumber)
	}
	return content
}

func saveFile(t *testing.T, peer *client.Client, path string, content []byte) client.VersionID {
	t.Helper()
	info, err := peer.Put(t.Context(), path, bytes.NewReader(content), client.PutOptions{})
	require.NoError(t, err)
	return info.VersionID
}

func requireContent(t *testing.T, peer *client.Client, path string, expected []byte) {
	t.Helper()
	content, _, err := peer.ReadFile(t.Context(), path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(expected, content), "content of %s", path)
}

// requireNoDamage checks that no peer has ever taken a block, fragment or cache segment for damaged.
func requireNoDamage(t *testing.T, cluster *testcluster.Cluster) {
	t.Helper()
	for _, peer := range cluster.GetPeers() {
		log, err := os.ReadFile(peer.LogPath)
		require.NoError(t, err)
		require.NotRegexp(t, "quarantined a block|dropping a|ignoring an unreadable|rewrote a damaged|does not match", string(log), peer.Name)
	}
}
