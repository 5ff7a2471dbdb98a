// Package testcluster runs a cluster of real processes for one test. Nodes are named ring1, ring2, ... and peer1,
// peer2, ... Every method fails the test on an error, so it must be called from the test's goroutine; the embedded
// localcluster.Cluster has the variants that return errors.
package testcluster

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"os"
	"strconv"
	"syscall"
	"testing"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/client"
	"github.com/pumalo/pumalo/internal/localcluster"
	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/node"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/testenv"
)

// Timeout is long enough for any one step of a test on a loaded machine.
const Timeout = 2 * time.Minute

const defaultRingSize, defaultPeerCount = 3, 4

// Options describe a test's cluster. The zero value gives 3 ring members, 4 peers and no mount.
type Options struct {
	Ring, Peers, Mounts int
	Retention           time.Duration
	// Configure may change each node's configuration before its first start.
	Configure func(name string, config *node.Config)
	// UsesTmpfs gives the cluster an empty file system, so that the host's free space does not matter. It needs root.
	UsesTmpfs bool
	// Environment holds additional NAME=VALUE variables for the nodes.
	Environment []string
	// PreviousProgram, if set, creates the cluster and runs each node until Upgrade. Configure and Retention do not apply.
	PreviousProgram Program
}

// Cluster is a running cluster that is removed when its test ends.
type Cluster struct {
	*localcluster.Cluster
	Program Program
	// Mounts are the mount points of peer1, peer2, ...
	Mounts []string

	t         testing.TB
	configure func(name string, config *node.Config)
}

// Start waits for testenv.Admit, and returns a cluster that accepts writes.
// It skips the test if mounts are requested and FUSE is unavailable. A node that panics or reports a data race fails the test.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	if options.Mounts > 0 {
		if err := mount.CheckAvailable(); err != nil {
			testenv.SkipMissing(t, "the test needs a mount: %v", err)
		}
	}
	options.Ring, options.Peers = cmp.Or(options.Ring, defaultRingSize), cmp.Or(options.Peers, max(defaultPeerCount, options.Mounts))
	testenv.Admit(t, options.Ring+options.Peers)
	program := InstallProgram(t)
	local := createCluster(t, options)
	local.Executable, local.Environment, local.StopWithParent = string(cmp.Or(options.PreviousProgram, program)), options.Environment, true
	c := &Cluster{Cluster: local, Program: program, Mounts: local.GetMounts(), t: t, configure: options.Configure}
	t.Cleanup(func() {
		assert.NoError(t, local.Kill(context.Background(), local.Nodes...))
		assert.NoError(t, local.Down(context.Background()))
		c.checkLogs()
	})
	require.NoError(t, local.Up(t.Context()))
	for index := 0; index < options.Mounts && options.PreviousProgram == ""; index++ {
		c.waitForFormatLevel(fmt.Sprint("peer", index+1))
	}
	return c
}

// waitForFormatLevel returns once a peer of a new cluster knows that it may use every format, on which its saves depend.
func (c *Cluster) waitForFormatLevel(name string) {
	config, err := node.LoadConfig(c.GetNode(name).ConfigPath)
	require.NoError(c.t, err)
	WaitUntil(c.t, func() error {
		credentials, err := pki.LoadCredentials(config.CredentialsDirectory)
		if err == nil && credentials.GetFormatLevel() < pki.MaxFormatLevel {
			err = fmt.Errorf("the format level of %s is %d", name, credentials.GetFormatLevel())
		}
		return err
	})
}

func createCluster(t testing.TB, options Options) *localcluster.Cluster {
	t.Helper()
	directory, layout := MakeDirectory(t), localcluster.Layout{RingSize: options.Ring,
		PeerCount: options.Peers, MountCount: options.Mounts, Retention: options.Retention}
	if options.UsesTmpfs {
		testenv.RequireRoot(t)
		require.NoError(t, syscall.Mount("tmpfs", directory, "tmpfs", 0, "size=8G,mode=0755"))
		t.Cleanup(func() { assert.NoError(t, syscall.Unmount(directory, syscall.MNT_DETACH)) })
	}
	layout.Configure = func(name string, config *node.Config) {
		// Under emulation on a busy host, creating the default number of buckets takes longer than a cluster may take to start.
		if bucketBits, err := strconv.Atoi(os.Getenv("PUMALO_TEST_BUCKET_BITS")); err == nil {
			config.Cluster.BucketBits = bucketBits
		}
		if options.Configure != nil {
			options.Configure(name, config)
		}
	}
	if options.PreviousProgram == "" {
		local, err := localcluster.Create(directory, layout)
		require.NoError(t, err)
		return local
	}
	options.PreviousProgram.MustRun(t, "cluster", "up", "--dir", directory,
		fmt.Sprint("--ring=", layout.RingSize), fmt.Sprint("--peers=", layout.PeerCount), fmt.Sprint("--mounts=", layout.MountCount))
	local, err := localcluster.Open(directory)
	require.NoError(t, err)
	return local
}

// Upgrade restarts nodes of a cluster that Options.PreviousProgram created with the current program.
func (c *Cluster) Upgrade(names ...string) {
	c.t.Helper()
	c.Executable = string(c.Program)
	c.Restart(names...)
}

func (c *Cluster) checkLogs() {
	if c.t.Failed() {
		for _, described := range c.Nodes {
			c.t.Logf("the log of %s ends with:\n%s", described.Name, described.ReadLogTail())
		}
	}
	CheckClusterLogs(c.t, c.Directory)
}

// GetNode returns the node with the given name.
func (c *Cluster) GetNode(name string) *localcluster.Node {
	c.t.Helper()
	described, err := c.Cluster.GetNode(name)
	require.NoError(c.t, err)
	return described
}

func (c *Cluster) getNodes(names []string) (nodes []*localcluster.Node) {
	c.t.Helper()
	for _, name := range names {
		nodes = append(nodes, c.GetNode(name))
	}
	return nodes
}

// Connect returns a client of the named peer, which is closed when the test ends.
func (c *Cluster) Connect(peerName string, options ...client.Option) *client.Client {
	c.t.Helper()
	connected, err := client.Dial(c.t.Context(), c.GetNode(peerName).Socket, options...)
	require.NoError(c.t, err)
	c.t.Cleanup(func() { assert.NoError(c.t, connected.Close()) })
	return connected
}

// Run runs a pumalo command on the socket of the named peer.
func (c *Cluster) Run(peerName string, arguments ...string) Result {
	c.t.Helper()
	return c.Program.Run(c.t, append([]string{"--socket", c.GetNode(peerName).Socket}, arguments...)...)
}

// Kill ends nodes with SIGKILL and waits for their end.
func (c *Cluster) Kill(names ...string) {
	c.t.Helper()
	require.NoError(c.t, c.Cluster.Kill(c.t.Context(), c.getNodes(names)...))
}

// Stop ends nodes gracefully.
func (c *Cluster) Stop(names ...string) {
	c.t.Helper()
	require.NoError(c.t, c.Cluster.Stop(c.t.Context(), c.getNodes(names)...))
}

// Restart starts nodes, after stopping those that are running, and waits until they are ready.
func (c *Cluster) Restart(names ...string) {
	c.t.Helper()
	c.Stop(names...)
	require.NoError(c.t, c.Start(c.t.Context(), c.getNodes(names)...))
}

// Pause sends SIGSTOP to nodes.
func (c *Cluster) Pause(names ...string) {
	c.t.Helper()
	c.sendSignal(names, syscall.SIGSTOP)
}

// Resume sends SIGCONT to nodes.
func (c *Cluster) Resume(names ...string) {
	c.t.Helper()
	c.sendSignal(names, syscall.SIGCONT)
}

func (c *Cluster) sendSignal(names []string, signal syscall.Signal) {
	c.t.Helper()
	for _, described := range c.getNodes(names) {
		require.NoError(c.t, described.SendSignal(signal))
	}
}

// Wipe kills nodes and deletes their data directories. Their credentials stay.
func (c *Cluster) Wipe(names ...string) {
	c.t.Helper()
	c.Kill(names...)
	for _, described := range c.getNodes(names) {
		require.NoError(c.t, os.RemoveAll(described.DataDirectory))
	}
}

// AddPeer creates and starts a peer with an empty store and cache.
func (c *Cluster) AddPeer() *localcluster.Node {
	c.t.Helper()
	added, err := c.Cluster.AddPeer(c.configure)
	require.NoError(c.t, err)
	require.NoError(c.t, c.Start(c.t.Context(), added))
	return added
}

// AddStoragelessPeers enrolls and starts peers without storage, the first mountCount of them with a mount.
func (c *Cluster) AddStoragelessPeers(peerCount, mountCount int) []*localcluster.Node {
	c.t.Helper()
	added, err := c.Cluster.AddStoragelessPeers(c.t.Context(), peerCount, mountCount, c.configure)
	require.NoError(c.t, err)
	require.NoError(c.t, c.Start(c.t.Context(), added...))
	return added
}

// GetMetrics returns a node's counters and gauges by name, each summed over its labels.
func (c *Cluster) GetMetrics(name string) map[string]float64 {
	c.t.Helper()
	response, err := http.Get("http://" + c.GetNode(name).MetricsAddress + "/metrics")
	require.NoError(c.t, err)
	defer response.Body.Close()
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	require.NoError(c.t, err)
	sums := map[string]float64{}
	for metricName, family := range families {
		for _, metric := range family.GetMetric() {
			sums[metricName] += metric.GetCounter().GetValue() + metric.GetGauge().GetValue()
		}
	}
	return sums
}

// WaitUntil polls check until it returns nil, and fails the test with its last error after Timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	for deadline := time.Now().Add(Timeout); ; time.Sleep(100 * time.Millisecond) {
		if err := check(); err == nil {
			return
		} else if time.Now().After(deadline) {
			t.Fatalf("the condition did not hold within %s: %v", Timeout, err)
		}
	}
}

// WaitForFormatLevel returns once every peer knows that the cluster has the highest format level.
func (c *Cluster) WaitForFormatLevel() {
	c.t.Helper()
	for _, peer := range c.GetPeers() {
		config, err := node.LoadConfig(peer.ConfigPath)
		require.NoError(c.t, err)
		WaitUntil(c.t, func() error {
			credentials, err := pki.LoadCredentials(config.CredentialsDirectory)
			if err == nil && credentials.GetFormatLevel() < pki.MaxFormatLevel {
				err = fmt.Errorf("%s has format level %d", peer.Name, credentials.GetFormatLevel())
			}
			return err
		})
	}
}
