// Package operations tests what an administrator does, with the real program.
package operations

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/health"
	"github.com/pumalo/pumalo/internal/localcluster"
	"github.com/pumalo/pumalo/internal/testcluster"
)

// savedFile is an acknowledged file of several blocks.
type savedFile struct {
	path      string
	content   []byte
	versionID client.VersionID
}

func saveFile(t *testing.T, peer *client.Client, path string) savedFile {
	t.Helper()
	content := make([]byte, 3<<20)
	rand.Read(content)
	info, err := peer.Put(t.Context(), path, bytes.NewReader(content), client.PutOptions{})
	require.NoError(t, err)
	return savedFile{path, content, info.VersionID}
}

func (f savedFile) requireReadable(t *testing.T, peer *client.Client) {
	t.Helper()
	content, _, err := peer.ReadFile(t.Context(), f.path)
	require.NoError(t, err)
	require.True(t, bytes.Equal(f.content, content), "content of %s", f.path)
}

func connectToSocket(t *testing.T, socketPath string) *client.Client {
	t.Helper()
	var peer *client.Client
	testcluster.WaitUntil(t, func() (err error) {
		peer, err = client.Dial(t.Context(), socketPath)
		return err
	})
	t.Cleanup(func() { _ = peer.Close() })
	return peer
}

func getStatus(t *testing.T, peer *client.Client) *client.Status {
	t.Helper()
	status, err := peer.GetStatus(t.Context())
	require.NoError(t, err)
	return status
}

// waitUntilHealthy waits for peerCount peers and no problem.
func waitUntilHealthy(t *testing.T, peer *client.Client, peerCount int) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		if status := getStatus(t, peer); status.PeerCount != peerCount || len(status.Problems) > 0 {
			return fmt.Errorf("%d peers answer, expected %d; problems: %v", status.PeerCount, peerCount, status.Problems)
		}
		return nil
	})
}

// waitForVoters waits until the ring has a leader, and exactly voterCount members that all vote.
func waitForVoters(t *testing.T, program testcluster.Program, configPath string, voterCount int) {
	t.Helper()
	testcluster.WaitUntil(t, func() error {
		ring := decodeJSON[health.Report](t, program.MustRun(t, "ring", "status", "--json", "--config", configPath)).Ring
		isSettled := ring.Leader != "" && len(ring.Members) == voterCount
		for _, member := range ring.Members {
			isSettled = isSettled && member.IsVoter && member.Problem == ""
		}
		if !isSettled {
			return fmt.Errorf("expected %d voters, got %+v", voterCount, ring)
		}
		return nil
	})
}

func decodeJSON[Value any](t *testing.T, text string) (value Value) {
	t.Helper()
	require.NoError(t, json.Unmarshal([]byte(text), &value))
	return value
}

func requireFailure(t *testing.T, result testcluster.Result, expectedExitCode int, expectedText string) {
	t.Helper()
	require.Contains(t, result.Stderr, expectedText)
	require.Equal(t, expectedExitCode, result.ExitCode, result.Stderr)
}

func getNames(nodes []*localcluster.Node) (names []string) {
	for _, described := range nodes {
		names = append(names, described.Name)
	}
	return names
}
