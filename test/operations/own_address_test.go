package operations

import (
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/testcluster"
)

func TestStatusReportsAnUnreachableOwnAddress(t *testing.T) {
	t.Parallel()
	cluster := testcluster.Start(t, testcluster.Options{Ring: 1})
	cluster.Stop("peer3", "peer4")
	moved := cluster.GetNode("peer4")
	require.NoError(t, node.EditConfig(moved.ConfigPath, func(config *node.Config) {
		config.ListenAddress, config.Address = config.Address, cluster.GetNode("peer3").Address
	}))
	peer := exec.Command(string(cluster.Program), "peer", "run", "--config", moved.ConfigPath)
	require.NoError(t, peer.Start())
	defer func() { _, _ = peer.Process.Kill(), peer.Wait() }()
	require.EventuallyWithT(t, func(collector *assert.CollectT) {
		output, _ := exec.Command(string(cluster.Program), "status", "--socket", moved.Socket).CombinedOutput()
		assert.Contains(collector, string(output), "does not answer at its own address")
	}, 3*testcluster.Timeout, 100*time.Millisecond)
}
