// Package ringtest runs ring members on a simulated network and in-memory disks. It works inside testing/synctest.
package ringtest

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/simnet"
)

// DataDirectory is the path of each member's data directory on its disk.
const DataDirectory = "/ring"

// Options describe a cluster. The zero value is valid.
type Options struct {
	Network     *simnet.Network // nil: a new one
	MemberCount int             // zero: 3
	Retention   time.Duration   // zero: ring.DefaultRetention
	Logger      *slog.Logger

	WitnessCount  int           // of the witnesses that Start adds
	OutageTimeout time.Duration // of the clients

	// AllowsFeed is as in ring.Config.
	AllowsFeed func() bool

	// WrapFS, if not nil, is applied to a member's disk at each start, to inject errors or delays.
	WrapFS func(member *Member, disk vfs.FS) vfs.FS
}

// Cluster is a ring whose members stop when the test ends.
type Cluster struct {
	Network   *simnet.Network
	Members   []*Member
	Witnesses []*Witness

	t           testing.TB
	options     Options
	clientCount atomic.Int64
}

// Member is one ring member. Its methods are not safe for concurrent use.
type Member struct {
	Name string // also its address: ring1, ring2, ...

	// Disk and RuntimeDisk may be replaced while the member is stopped: with vfs.NewCrashableMem() to wipe one, or with
	// an earlier CrashClone to roll it back.
	Disk, RuntimeDisk *vfs.MemFS

	ClockOffset  atomic.Int64     // nanoseconds added to its wall clock
	PausePercent atomic.Int64     // what it measures as its pauses
	Endpoint     *simnet.Endpoint // of its current or last run

	cluster *Cluster
	server  *ring.Server
}

// Start creates and starts a ring. It does not wait for a leader; clients do.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	c := New(t, options)
	for _, member := range c.Members {
		require.NoError(t, ring.Initialize(member.NewConfig()))
	}
	for _, member := range c.Members {
		member.Start()
	}
	for range options.WitnessCount {
		c.AddWitness().Start()
	}
	return c
}

// New returns a cluster of stopped members with empty disks.
func New(t testing.TB, options Options) *Cluster {
	c := &Cluster{Network: cmp.Or(options.Network, simnet.New(0)), t: t, options: options}
	for range cmp.Or(options.MemberCount, 3) {
		c.AddMember()
	}
	return c
}

// AddMember adds a stopped member with an empty disk, which joins the ring when it is started.
func (c *Cluster) AddMember() *Member {
	member := &Member{Name: fmt.Sprintf("ring%d", len(c.Members)+1), Disk: vfs.NewCrashableMem(), RuntimeDisk: vfs.NewMem(), cluster: c}
	c.Members = append(c.Members, member)
	c.t.Cleanup(member.Kill)
	return member
}

// GetAddresses returns the address of every member.
func (c *Cluster) GetAddresses() []string {
	var addresses []string
	for _, member := range c.Members {
		addresses = append(addresses, member.Name)
	}
	return addresses
}

// NewClient returns a client that is closed when the test ends. With a nil transport it gets an endpoint of its own,
// whose role also allows administration.
func (c *Cluster) NewClient(transport rpc.Transport) *ringclient.Client {
	if transport == nil {
		endpoint := c.Network.NewEndpoint(fmt.Sprintf("ring-client%d", c.clientCount.Add(1)), rpc.RoleRing)
		c.t.Cleanup(func() { _ = endpoint.Close() })
		transport = endpoint
	}
	client := ringclient.New(ringclient.Config{Transport: transport, Addresses: c.GetAddresses(), LeaseClock: lease.ReadWallTime,
		OutageTimeout: c.options.OutageTimeout, Logger: c.options.Logger})
	c.t.Cleanup(client.Close)
	return client
}

// NewConfig returns the member's configuration, without a transport.
func (m *Member) NewConfig() ring.Config {
	options := m.cluster.options
	config := ring.Config{
		Name: m.Name, FS: m.Disk, Directory: DataDirectory, RuntimeFS: m.RuntimeDisk, RuntimeDirectory: "/run", Retention: options.Retention,
		LeaseClock: lease.ReadWallTime, AllowsFeed: options.AllowsFeed,
		Now: func() time.Time { return time.Now().Add(time.Duration(m.ClockOffset.Load())) },
		MeasurePauses: func(ctx context.Context, period time.Duration) (float64, bool) {
			return float64(m.PausePercent.Load()) / 100, goroutine.Sleep(ctx, period)
		},
	}
	for _, member := range m.cluster.Members {
		config.InitialMembers = append(config.InitialMembers, ring.Member{Name: member.Name, Address: member.Name})
	}
	if options.Logger != nil {
		config.Logger = options.Logger.With("member", m.Name)
	}
	return config
}

// IsRunning reports whether the member was started and not stopped since.
func (m *Member) IsRunning() bool { return m.server != nil }

// Start starts the member on its disks, unless it is running.
func (m *Member) Start() {
	if m.IsRunning() {
		return
	}
	m.Endpoint = m.cluster.Network.NewEndpoint(m.Name, rpc.RoleRing)
	config := m.NewConfig()
	config.Transport = m.Endpoint
	if wrap := m.cluster.options.WrapFS; wrap != nil {
		config.FS = wrap(m, m.Disk)
	}
	var err error
	m.server, err = ring.Start(config)
	require.NoError(m.cluster.t, err)
}

// Kill stops the member like SIGKILL: unsynced writes and the high-water mark survive.
func (m *Member) Kill() {
	if m.IsRunning() {
		_ = m.Endpoint.Close()
		require.NoError(m.cluster.t, m.server.Close())
		m.server = nil
	}
}

// Stop stops the member like SIGTERM.
func (m *Member) Stop() {
	if m.IsRunning() {
		require.NoError(m.cluster.t, m.server.Shutdown())
		m.Kill()
	}
}

// CutPower stops the member, and drops its high-water mark and the unsynced writes that crash does not keep.
func (m *Member) CutPower(crash vfs.CrashCloneCfg) {
	if m.IsRunning() {
		_ = m.Endpoint.Close()
	}
	m.Disk, m.RuntimeDisk = m.Disk.CrashClone(crash), vfs.NewMem()
	m.Kill()
}
