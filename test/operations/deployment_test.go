package operations

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/testcluster"
)

// deployment sets nodes up as docs/administration.md does. Each machine is a loopback address and a directory.
type deployment struct {
	t         *testing.T
	program   testcluster.Program
	directory string
	hosts     map[string]string
	stoppers  map[string]func()
}

func (d *deployment) getConfigPath(name string) string {
	return filepath.Join(d.directory, name+".toml")
}

func (d *deployment) getSocketPath(name string) string {
	return filepath.Join(d.directory, name+".sock")
}

// setUp runs init or join on the named machine.
func (d *deployment) setUp(name string, arguments ...string) testcluster.Result {
	if d.hosts[name] == "" {
		d.hosts[name] = fmt.Sprintf("127.%d.%d.%d", 1+rand.N(254), rand.N(256), 1+rand.N(254))
	}
	host := d.hosts[name]
	return d.program.Run(d.t, slices.Concat(arguments[:1], []string{"--name", name, "--metrics", host + ":17401",
		"--address", host + ":17400", "--listen", host + ":17400", "--config", d.getConfigPath(name), "--dir", filepath.Join(d.directory, name),
		"--socket", d.getSocketPath(name)}, arguments[1:])...)
}

func (d *deployment) mustSetUp(name string, arguments ...string) {
	d.t.Helper()
	result := d.setUp(name, arguments...)
	require.Zero(d.t, result.ExitCode, result.Stderr)
}

func (d *deployment) startNode(role, name string) {
	var log bytes.Buffer
	command := exec.Command(string(d.program), role, "run", "--config", d.getConfigPath(name))
	command.Stderr, command.SysProcAttr = &log, &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	require.NoError(d.t, command.Start())
	d.stoppers[name] = sync.OnceFunc(func() {
		assert.NoError(d.t, command.Process.Signal(syscall.SIGTERM))
		if !assert.NoError(d.t, command.Wait(), "exit of %s", name) || d.t.Failed() {
			d.t.Logf("log of %s:\n%s", name, &log)
		}
		testcluster.CheckLog(d.t, name, log.Bytes())
	})
	d.t.Cleanup(d.stoppers[name])
}

func (d *deployment) administer(name string, arguments ...string) string {
	d.t.Helper()
	return strings.TrimSpace(d.program.MustRun(d.t, slices.Concat([]string{"ring"}, arguments, []string{"--config", d.getConfigPath(name)})...))
}

func TestDeployment(t *testing.T) {
	t.Parallel()
	d := &deployment{t: t, program: testcluster.InstallProgram(t), directory: t.TempDir(), hosts: map[string]string{}, stoppers: map[string]func(){}}

	t.Log("create the ring")
	requireFailure(t, d.setUp("ring-a", "init", "--retention", "1h"), 2, "at least 24h")
	d.mustSetUp("ring-a", "init")
	requireFailure(t, d.setUp("ring-a", "init"), 1, "already has such a node")
	d.startNode("ring", "ring-a")
	waitForVoters(t, d.program, d.getConfigPath("ring-a"), 1)
	ringToken := d.administer("ring-a", "token", "--role", "ring", "--lifetime", "7d")
	expiredToken := d.administer("ring-a", "token", "--lifetime", "1s")
	expiry := time.After(2 * time.Second)
	for _, name := range []string{"ring-b", "ring-c"} {
		d.mustSetUp(name, "join", ringToken)
		d.startNode("ring", name)
	}
	waitForVoters(t, d.program, d.getConfigPath("ring-a"), 3)
	requireFailure(t, d.program.Run(t, "ring", "retention", "23h", "--config", d.getConfigPath("ring-b")), 1, "at least 24h")
	require.Equal(t, "168h0m0s", d.administer("ring-b", "retention", "7d"))
	require.Equal(t, "72h0m0s", d.administer("ring-b", "retention", "72h"))

	t.Log("enroll the peers")
	peerToken := d.administer("ring-c", "token")
	peers := map[string]*client.Client{}
	for _, name := range []string{"ws1", "ws2", "ws3", "ws4"} {
		d.mustSetUp(name, "join", peerToken, "--mount", "")
		require.NoFileExists(t, filepath.Join(d.directory, name, "credentials", "authority.key"))
		require.NoError(t, node.EditConfig(d.getConfigPath(name), func(config *node.Config) { config.Peer.Machine = name }))
		d.mustSetUp(name, "join", peerToken) // a repetition keeps the key and the edited file
		d.startNode("peer", name)
		peers[name] = connectToSocket(t, d.getSocketPath(name))
	}
	foreignToken, err := pki.NewAuthority().IssueToken(rpc.RolePeerToken, time.Now().Add(time.Hour), []string{d.hosts["ring-a"] + ":17400"})
	require.NoError(t, err)
	<-expiry
	requireFailure(t, d.setUp("ws5", "join", expiredToken), 1, "the token expired")
	requireFailure(t, d.setUp("ws5", "join", peerToken[:100]), 1, "truncated")
	requireFailure(t, d.setUp("ws5", "join", foreignToken.Encode()), 4, "not issued by this cluster")
	requireFailure(t, d.setUp("ws5", "join", peerToken, "--name", "ws1"), 1, "is enrolled with another key")
	require.NoFileExists(t, d.getConfigPath("ws5"))
	file := saveFile(t, peers["ws1"], "/scene")

	t.Log("retire a peer")
	d.program.MustRun(t, "peer", "drain", "--socket", d.getSocketPath("ws4"))
	storedBytes, err := peers["ws4"].GetStoredBytes(t.Context())
	require.NoError(t, err)
	require.Zero(t, storedBytes)
	d.stoppers["ws4"]()
	d.administer("ring-a", "revoke", "ws4")
	requireFailure(t, d.setUp("ws4", "join", peerToken), 1, "has been revoked")
	waitUntilHealthy(t, peers["ws1"], 3)

	t.Log("readmit it with a new key")
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "ws4", "credentials")))
	d.mustSetUp("ws4", "join", peerToken)
	d.startNode("peer", "ws4")
	waitUntilHealthy(t, peers["ws1"], 4)

	t.Log("move a ring member to another address")
	d.stoppers["ring-c"]()
	require.NoError(t, os.RemoveAll(filepath.Join(d.directory, "ring-c", "data")))
	require.NoError(t, node.EditConfig(d.getConfigPath("ring-c"), func(config *node.Config) {
		config.Address = d.hosts["ring-c"] + ":17402"
		config.ListenAddress = config.Address
	}))
	d.startNode("ring", "ring-c")
	waitForVoters(t, d.program, d.getConfigPath("ring-c"), 3)

	t.Log("replace the initial ring member")
	d.stoppers["ring-a"]()
	d.administer("ring-b", "remove", "ring-a")
	d.administer("ring-b", "revoke", "ring-a")
	d.mustSetUp("ring-d", "join", d.administer("ring-b", "token", "--role", "ring"))
	d.startNode("ring", "ring-d")
	waitForVoters(t, d.program, d.getConfigPath("ring-d"), 3)
	file.requireReadable(t, peers["ws2"])

	t.Log("restore a backup on a new machine that takes over an old member's address")
	backupPath := filepath.Join(d.directory, "backup")
	d.administer("ring-d", "backup", backupPath)
	for _, name := range []string{"ws1", "ws2", "ws3", "ws4", "ring-b", "ring-c", "ring-d"} {
		d.stoppers[name]()
	}
	d.hosts["ring-e"] = d.hosts["ring-b"]
	requireFailure(t, d.setUp("ring-e", "init", "--backup", backupPath, "--name", "ring-d"), 1, "is enrolled with another key")
	d.mustSetUp("ring-e", "init", "--backup", backupPath)
	d.startNode("ring", "ring-e")
	waitForVoters(t, d.program, d.getConfigPath("ring-e"), 1)
	for _, name := range []string{"ws1", "ws2", "ws3", "ws4"} {
		d.startNode("peer", name)
		connectToSocket(t, d.getSocketPath(name))
	}
	file.requireReadable(t, peers["ws3"])
	saveFile(t, peers["ws3"], "/next").requireReadable(t, peers["ws1"])
}
