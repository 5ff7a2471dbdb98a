package enrollment

import (
	"bytes"
	"context"
	"crypto/x509"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/enrollment/enrollmentpb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
)

// fixture has three Servers, at addresses apart from those of the ring so that a test can cut one off from it.
type fixture struct {
	t            *testing.T
	authority    *pki.Authority
	ring         *ringtest.Cluster
	certificates sync.Map // by node name
	servers      []*Server
}

var serverAddresses = []string{"server1", "server2", "server3"}

// gatedMethod stands for the ring's methods.
var gatedMethod = &rpc.Method{ID: 699, Name: "test.Gated", Callers: rpc.RolePeer}

// serverBucketBits misconfigures the member that peers ask first.
var serverBucketBits = map[string]int{"server1": 10, "server2": 12, "server3": 12}

// certifyingRegistry adds the caller's certificate, which the simulated network does not carry.
type certifyingRegistry struct {
	rpc.Registry
	certificates *sync.Map
}

func (r certifyingRegistry) Register(method *rpc.Method, handler rpc.Handler) {
	r.Registry.Register(method, func(ctx context.Context, caller *rpc.Caller, request []byte) (rpc.Message, error) {
		certificate, _ := r.certificates.Load(caller.Name)
		return handler(ctx, &rpc.Caller{Name: caller.Name, Role: caller.Role, Certificate: certificate.(*x509.Certificate)}, request)
	})
}

func newFixture(t *testing.T, enrolledNodes ...Node) *fixture {
	f := &fixture{t: t, authority: pki.NewAuthority(), ring: ringtest.Start(t, ringtest.Options{})}
	for _, node := range enrolledNodes {
		require.NoError(t, registerNode(t.Context(), f.ring.NewClient(nil), node, true))
	}
	for _, address := range serverAddresses {
		identity, transport := f.newNode(address, rpc.RoleRing)
		gate := &LevelGate{Transport: transport}
		rpc.Handle(gate, gatedMethod, func(_ context.Context, _ *rpc.Caller, request *enrollmentpb.FormatLevel) (*enrollmentpb.FormatLevel, error) {
			return request, nil
		})
		f.servers = append(f.servers, NewServer(certifyingRegistry{transport, &f.certificates},
			ServerConfig{Gate: gate, Identity: identity, Authority: f.authority, Transport: transport, Ring: f.ring.NewClient(transport), Settings: ClusterSettings{BucketBits: serverBucketBits[address]}}))
		f.startTask(f.servers[len(f.servers)-1].Run)
	}
	time.Sleep(maxRevocationAge)
	return f
}

func (f *fixture) newNode(name string, role rpc.Role) (*Identity, rpc.Transport) {
	credentials, err := f.authority.IssueCredentials(name, role, time.Now().Add(pki.CertificateLifetime))
	require.NoError(f.t, err)
	f.certificates.Store(name, credentials.GetCertificate().Leaf)
	endpoint := f.ring.Network.NewEndpoint(name, role)
	f.t.Cleanup(func() { _ = endpoint.Close() })
	return &Identity{Credentials: credentials, Directory: f.t.TempDir(), CloseConnections: func(func(*x509.Certificate) error) {},
		Logger: slog.New(slog.DiscardHandler)}, endpoint
}

func (f *fixture) newAgent(name string) *Agent {
	identity, transport := f.newNode(name, rpc.RolePeer)
	return NewAgent(identity, transport, f.ring.NewClient(transport), func() []string { return serverAddresses })
}

func (f *fixture) startTask(task func(context.Context)) {
	var running sync.WaitGroup
	running.Go(func() { task(f.t.Context()) })
	f.t.Cleanup(running.Wait)
}

func TestRevocationReachesEveryPeerWithinAMinuteDespiteAStaleAndASilentMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		var agents []*Agent
		for index := range 20 {
			agents = append(agents, f.newAgent(fmt.Sprint("peer", index)))
			f.startTask(agents[index].Run)
			f.ring.Network.SetReachable(fmt.Sprint("peer", index), "server2", false)
			time.Sleep(time.Second)
		}
		for _, address := range f.ring.GetAddresses() {
			f.ring.Network.SetReachable("server1", address, false)
		}
		require.NoError(t, RevokeNode(t.Context(), f.ring.NewClient(nil), "peer0"))
		time.Sleep(time.Minute)
		for _, agent := range agents {
			require.Equal(t, [][]byte{agents[0].identity.Credentials.GetPublicKey()}, agent.identity.Credentials.ListRevokedKeys())
		}
	})
}

func TestOnePeerMayBootstrapAndBecomesTheSeedOfTheOthers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		first, second := f.newAgent("peer1"), f.newAgent("peer2")
		require.True(t, first.RequestBootstrap(t.Context()))
		require.False(t, second.RequestBootstrap(t.Context()))
		require.Equal(t, []string{"peer1"}, second.GetSeedAddresses())

		time.Sleep(2 * bootstrapInterval)
		require.True(t, second.RequestBootstrap(t.Context()), "after the first peer has failed to answer")
	})
}

func TestOnlyAMajorityRefusesBucketBits(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		for bucketBits, isRefused := range map[int]bool{12: false, 14: true, 10: true} {
			agent := f.newAgent(fmt.Sprint("peer", bucketBits))
			var mismatch error
			agent.RequireBucketBits(bucketBits, func(err error) { mismatch = err })
			agent.FindSeeds(t.Context())
			require.Equal(t, isRefused, mismatch != nil, "bucket bits %d: %v", bucketBits, mismatch)
		}
	})
}

// restoredRing is a ring that a restore formed at commit index 1.
type restoredRing struct{ pointer.Ring }

func (restoredRing) GetRestoredIndex() id.CommitIndex { return 1 }

func TestRevocationAfterARestoreCoversForgottenKeys(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ring := restoredRing{ringtest.Start(t, ringtest.Options{}).NewClient(nil)}
		newNode := func(name string) Node {
			return Node{Name: name, Role: rpc.RolePeer, PublicKey: pki.GetPublicKey(pki.GenerateKey()), FormatLevel: pki.MaxFormatLevel}
		}
		backedUp, reinstalled, added, readmitted := newNode("peer1"), newNode("peer1"), newNode("peer2"), newNode("peer1")
		require.NoError(t, registerNode(t.Context(), ring, backedUp, true))
		require.NoError(t, RevokeNode(t.Context(), ring, "peer1"))
		require.ErrorIs(t, RevokeNode(t.Context(), ring, "peer2"), errkind.NotFound)
		require.NoError(t, registerNode(t.Context(), ring, readmitted, true))
		for _, node := range []Node{reinstalled, added, readmitted} {
			require.NoError(t, registerNode(t.Context(), ring, node, false))
		}
		for isRevoked, expectedNodes := range map[bool][]Node{true: {backedUp, reinstalled, added}, false: {readmitted}} {
			nodes, err := ListNodes(t.Context(), ring, isRevoked)
			require.NoError(t, err)
			require.Len(t, nodes, len(expectedNodes))
			for _, expected := range expectedNodes {
				require.True(t, slices.ContainsFunc(nodes, func(node Node) bool { return bytes.Equal(node.PublicKey, expected.PublicKey) }), expected.Name)
			}
		}
	})
}
