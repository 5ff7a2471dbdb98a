package operations

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/rpc/rpctest"
	"github.com/pumalo/pumalo/internal/testcluster"
)

func loadCredentials(t *testing.T, cluster *testcluster.Cluster, name string) (credentials *pki.Credentials, directory string) {
	t.Helper()
	config, err := node.LoadConfig(cluster.GetNode(name).ConfigPath)
	require.NoError(t, err)
	credentials, err = pki.LoadCredentials(config.CredentialsDirectory)
	require.NoError(t, err)
	return credentials, config.CredentialsDirectory
}

// newCaller returns a function that sends raw requests with credentials to the named nodes, over lasting connections.
func newCaller(t *testing.T, cluster *testcluster.Cluster, credentials *pki.Credentials) func(name string, method *rpc.Method, request []byte) error {
	endpoint, err := rpc.Listen(rpc.Config{Credentials: credentials})
	require.NoError(t, err)
	t.Cleanup(func() { _ = endpoint.Close() })
	return func(name string, method *rpc.Method, request []byte) error {
		return endpoint.Call(t.Context(), cluster.GetNode(name).Address, method, &rpctest.Message{Data: request}, &rpctest.Message{})
	}
}

func TestRolesLimitTheRingMethods(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Ring: 1, Peers: 3})
	credentials, _ := loadCredentials(t, cluster, "peer1")
	callAsPeer := newCaller(t, cluster, credentials)
	require.NoError(t, callAsPeer("ring1", ringpb.MethodGetStatus, nil))
	for _, method := range []*rpc.Method{ringpb.MethodRaft, ringpb.MethodPoll, ringpb.MethodAddMember, ringpb.MethodRemoveMember,
		ringpb.MethodTrustDisk, ringpb.MethodOpenCheckpoint} {
		require.ErrorIs(t, callAsPeer("ring1", method, nil), errkind.AccessDenied, method.Name)
	}

	token, err := pki.ParseToken(cluster.Program.MustRun(t, "ring", "token", "--role", "ring", "--config", cluster.GetNode("ring1").ConfigPath))
	require.NoError(t, err)
	callWithToken := newCaller(t, cluster, token.Credentials)
	for _, method := range []*rpc.Method{ringpb.MethodRaft, ringpb.MethodRead, ringpb.MethodCommit, ringpb.MethodGetStatus} {
		require.ErrorIs(t, callWithToken("ring1", method, nil), errkind.AccessDenied, method.Name)
	}
}

func TestMalformedRequestsLeaveEveryNodeServing(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	file := saveFile(t, cluster.Connect("peer1"), "/scene")
	// Empty, truncated, and with one field that has too few bytes or too large a number.
	requests := [][]byte{nil, {0x0a, 0x7f}}
	for fieldNumber := byte(1); fieldNumber <= 8; fieldNumber++ {
		requests = append(requests, []byte{fieldNumber<<3 | 2, 0}, []byte{fieldNumber<<3 | 2, 3, 0x0a, 1, 0}, []byte{fieldNumber << 3, 0xff, 0xff, 0xff, 0xff, 0x0f})
	}
	for sender, receiver := range map[string]string{"peer1": "peer2", "peer3": "ring1"} {
		credentials, _ := loadCredentials(t, cluster, sender)
		call := newCaller(t, cluster, credentials)
		for methodID := uint16(100); methodID < 700; methodID++ {
			for _, request := range requests {
				require.NotErrorIs(t, call(receiver, &rpc.Method{ID: methodID}, request), rpc.ErrTransport, "method %d, request %x", methodID, request)
			}
		}
	}
	file.requireReadable(t, cluster.Connect("peer2"))
	saveFile(t, cluster.Connect("peer2"), "/next")
}

func TestRevocationEndsOpenConnectionsAndSurvivesRestart(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{})
	file := saveFile(t, cluster.Connect("peer4"), "/scene")
	credentials, _ := loadCredentials(t, cluster, "peer4")
	call := newCaller(t, cluster, credentials)
	isAnswered := func(name string) bool { return !errors.Is(call(name, rpctest.SmallMethod, nil), rpc.ErrTransport) }
	others := []string{"ring1", "ring2", "ring3", "peer1", "peer2", "peer3"}
	for _, name := range others {
		require.True(t, isAnswered(name), name)
	}

	configPath := cluster.GetNode("ring2").ConfigPath
	requireFailure(t, cluster.Program.Run(t, "ring", "revoke", "ring1", "--config", configPath), 1, "is a ring member")
	requireFailure(t, cluster.Program.Run(t, "ring", "revoke", "peer9", "--config", configPath), 5, "no enrolled node")
	cluster.Program.MustRun(t, "ring", "revoke", "peer4", "--config", configPath)
	for _, name := range others {
		testcluster.WaitUntil(t, func() error {
			if saved, _ := loadCredentials(t, cluster, name); isAnswered(name) || len(saved.ListRevokedKeys()) == 0 {
				return fmt.Errorf("%s has not applied the revocation", name)
			}
			return nil
		})
	}
	require.Equal(t, 4, cluster.Run("peer4", "stat", "/scene").ExitCode)
	require.Contains(t, cluster.Run("peer4", "status").Stdout, "revoked")
	file.requireReadable(t, cluster.Connect("peer1"))
	require.Regexp(t, `peer4 +peer +revoked`, cluster.Program.MustRun(t, "ring", "nodes", "--config", configPath))

	cluster.Kill("ring1", "ring2", "ring3")
	cluster.Restart("peer1")
	require.ErrorIs(t, newCaller(t, cluster, credentials)("peer1", rpctest.SmallMethod, nil), rpc.ErrTransport)
}

func TestCertificatesRenewThemselves(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Peers: 3})
	_, authorityDirectory := loadCredentials(t, cluster, "ring1")
	authority, err := pki.LoadAuthority(authorityDirectory)
	require.NoError(t, err)
	for name, remainingValidity := range map[string]time.Duration{"peer2": time.Hour, "ring2": -time.Hour} {
		cluster.Stop(name)
		credentials, directory := loadCredentials(t, cluster, name)
		certificate, err := authority.IssueCertificate(name, credentials.Role, credentials.GetPublicKey(), time.Now().Add(remainingValidity))
		require.NoError(t, errors.Join(err, credentials.SetCertificate(certificate), credentials.Save(directory)))
		cluster.Restart(name)
		testcluster.WaitUntil(t, func() error {
			if saved, _ := loadCredentials(t, cluster, name); time.Until(saved.GetExpiry()) < enrollment.RenewalThreshold {
				return fmt.Errorf("the saved certificate of %s expires at %s", name, saved.GetExpiry())
			}
			return nil
		})
	}
	waitUntilHealthy(t, cluster.Connect("peer2"), 3)
}

func TestCloneOfARunningPeerIsRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Ring: 1})
	cluster.Stop("peer4")
	original, _ := loadCredentials(t, cluster, "peer3")
	_, cloneDirectory := loadCredentials(t, cluster, "peer4")
	require.NoError(t, original.Save(cloneDirectory))
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, string(cluster.Program), "peer", "run", "--config", cluster.GetNode("peer4").ConfigPath).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "with the same credentials")
	saveFile(t, cluster.Connect("peer3"), "/scene")
}

func TestCloneWithTheAddressOfItsOriginalIsRefused(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Ring: 1})
	cluster.Stop("peer4")
	original, _ := loadCredentials(t, cluster, "peer3")
	_, cloneDirectory := loadCredentials(t, cluster, "peer4")
	require.NoError(t, original.Save(cloneDirectory))
	configPath := cluster.GetNode("peer4").ConfigPath
	require.NoError(t, node.EditConfig(configPath, func(config *node.Config) {
		config.ListenAddress, config.Address = config.Address, cluster.GetNode("peer3").Address
	}))
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute)
	defer cancel()
	output, err := exec.CommandContext(ctx, string(cluster.Program), "peer", "run", "--config", configPath).CombinedOutput()
	require.Error(t, err)
	require.Contains(t, string(output), "with the same credentials")
	saveFile(t, cluster.Connect("peer3"), "/scene")
}

func TestInitIgnoresTheUmaskForTheConfigurationDirectory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	output, err := exec.Command("sh", "-c", `umask 077 && exec "$0" init --name ring1 --address 127.0.0.1:1 --config "$1/etc/pumalo/ring.toml" --dir "$1/state"`,
		string(testcluster.InstallProgram(t)), directory).CombinedOutput()
	require.NoError(t, err, "%s", output)
	for path, expectedMode := range map[string]os.FileMode{"etc": 0o755, "etc/pumalo": 0o755, "etc/pumalo/ring.toml": 0o644, "state/credentials": 0o700} {
		info, err := os.Stat(filepath.Join(directory, path))
		require.NoError(t, err)
		require.Equal(t, expectedMode, info.Mode().Perm(), path)
	}
}
