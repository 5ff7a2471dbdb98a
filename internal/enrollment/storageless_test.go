package enrollment

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/enrollment/enrollmentpb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

const testLifetime = 2 * time.Minute

// newStoragelessAgent returns a peer whose connections keep its first certificate.
func (f *fixture) newStoragelessAgent(name string) *Agent {
	agent := f.newAgent(name)
	credentials := agent.identity.Credentials
	certificate, err := f.authority.IssueStoragelessCertificate(name, credentials.GetPublicKey(), getStoragelessExpiry(testLifetime))
	require.NoError(f.t, err)
	require.NoError(f.t, credentials.SetCertificate(certificate))
	f.certificates.Store(name, credentials.GetCertificate().Leaf)
	agent.SetStorageless(&StoragelessSettings{Lifetime: testLifetime})
	return agent
}

func listRecordKeys(t *testing.T, ring pointer.Ring) []string {
	records, err := ring.ListRecords(t.Context(), "", false)
	require.NoError(t, err)
	return sliceutil.Map(records, func(record pointer.Record) string { return record.Key })
}

func TestStoragelessPeerStaysEnrolledWhileItRunsAndThenLeavesNoState(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		ring, agent := f.ring.NewClient(nil), f.newStoragelessAgent("cloud1")
		initialKeys := listRecordKeys(t, ring)
		ctx, stop := context.WithCancel(t.Context())
		var running sync.WaitGroup
		running.Go(func() { agent.Run(ctx) })
		running.Go(func() { agent.RunPresenceRenewals(ctx, agent.AnnouncePresence(ctx)) })
		for range 8 {
			time.Sleep(testLifetime / 3)
			synctest.Wait()
			nodes, err := ListStoragelessNodes(t.Context(), ring)
			require.NoError(t, err)
			require.Len(t, nodes, 1)
			require.EqualValues(t, pki.MaxFormatLevel, nodes[0].FormatLevel, "it is listed as running")
			expiry := agent.identity.Credentials.GetExpiry()
			require.GreaterOrEqual(t, time.Until(expiry), testLifetime-time.Second)
			require.False(t, nodes[0].Expiry.Before(expiry), "the record outlasts the certificate")
		}
		holderNames, err := PeerRegistry{ring}.ListPeerNames(t.Context())
		require.NoError(t, err)
		require.Empty(t, holderNames)
		newcomer := f.newAgent("peer1")
		stop()
		running.Wait()

		time.Sleep(callerRetention + time.Minute)
		require.Equal(t, initialKeys, listRecordKeys(t, ring))
		for _, server := range f.servers {
			require.Empty(t, server.mu.seedAddresses)
			for key := range server.peerAddresses.Range {
				require.Fail(t, "a member still has the peer's address", "%x", key)
			}
			_, isKnown := server.registeredKeys.Load(string(agent.identity.Credentials.GetPublicKey()))
			require.False(t, isKnown)
		}
		require.False(t, f.newStoragelessAgent("cloud2").RequestBootstrap(t.Context()))
		require.True(t, newcomer.RequestBootstrap(t.Context()), "the peer without storage has not taken the permission")

		var refusal error
		agent.RequireBucketBits(12, func(err error) { refusal = err })
		agent.FindSeeds(t.Context())
		require.ErrorContains(t, refusal, "run `pumalo join` again")
	})
}

func TestStoragelessCertificateAndTokenAllowNoStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		agent := f.newStoragelessAgent("cloud1")
		err := agent.transport.Call(t.Context(), serverAddresses[0], checkInMethod, &enrollmentpb.CheckInRequest{FormatLevel: pki.MaxFormatLevel}, &enrollmentpb.CheckInResponse{})
		require.ErrorContains(t, err, "allows no storage")

		token, err := f.authority.IssueStoragelessToken(time.Now().Add(time.Hour), serverAddresses)
		require.NoError(t, err)
		_, err = f.servers[0].enrollNode(t.Context(), &rpc.Caller{Role: token.Credentials.Role, Certificate: token.Credentials.GetCertificate().Leaf},
			&enrollmentpb.EnrollRequest{Name: "holder", PublicKey: pki.GetPublicKey(pki.GenerateKey()), FormatLevel: pki.MaxFormatLevel}, false)
		require.ErrorContains(t, err, "only peers without storage")
	})
}

func TestPeerHasOneRecordThroughChangesOfItsStorage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ring, holder := ringtest.Start(t, ringtest.Options{}).NewClient(nil), newPeerNode("ws1", pki.MaxFormatLevel)
		storageless, stranger := holder, newPeerNode("ws1", pki.MaxFormatLevel)
		storageless.Expiry = getStoragelessExpiry(time.Hour)
		holderKeys := []string{enrolledPrefix + "ws1", getNodeLevelKey(holder.PublicKey)}
		for range 2 {
			require.NoError(t, registerNode(t.Context(), ring, holder, false))
			require.Equal(t, holderKeys, listRecordKeys(t, ring))
			require.ErrorContains(t, registerNode(t.Context(), ring, storageless, true), "peer drain", "only a running peer can show that it is drained")
			require.NoError(t, registerNode(t.Context(), ring, storageless, false))
			require.Equal(t, []string{storagelessPrefix + "ws1"}, listRecordKeys(t, ring))
			require.ErrorIs(t, registerNode(t.Context(), ring, stranger, true), errkind.Exists)
		}
		require.NoError(t, RevokeNode(t.Context(), ring, "ws1"))
		require.Equal(t, []string{getRevocationKey(holder.PublicKey)}, listRecordKeys(t, ring))
		require.ErrorIs(t, registerNode(t.Context(), ring, storageless, false), errkind.AccessDenied)
	})
}

func TestStoragelessPeerHoldsTheFormatLevelBackOnlyWhileItRuns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ring, node := ringtest.Start(t, ringtest.Options{}).NewClient(nil), newPeerNode("cloud1", pki.MaxFormatLevel-1)
		node.Expiry = getStoragelessExpiry(time.Hour)
		require.NoError(t, registerNode(t.Context(), ring, node, true))
		value, err := (&enrollmentpb.Presence{FormatLevel: node.FormatLevel}).MarshalVT()
		require.NoError(t, err)
		_, err = ring.Commit(t.Context(), &pointer.Transaction{RecordWrites: []pointer.RecordWrite{{Key: presencePrefix + node.Name, Value: value, TimeToLive: PresenceLifetime}}})
		require.NoError(t, err)
		_, outdatedNames, err := raiseClusterLevel(t.Context(), ring)
		require.NoError(t, err)
		require.Equal(t, []string{node.Name}, outdatedNames)

		time.Sleep(2 * PresenceLifetime)
		level, _, err := raiseClusterLevel(t.Context(), ring)
		require.NoError(t, err)
		require.EqualValues(t, pki.MaxFormatLevel, level)
	})
}

func TestRepeatedRevocationEndsTheEnrollmentOfAStoragelessPeer(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ring := ringtest.Start(t, ringtest.Options{}).NewClient(nil)
		node := Node{Name: "cloud1", Role: rpc.RolePeer, PublicKey: pki.GetPublicKey(pki.GenerateKey()), Expiry: getStoragelessExpiry(testLifetime)}
		require.NoError(t, registerNode(t.Context(), ring, node, true))
		require.NoError(t, repeatRevocations(t.Context(), ring, [][]byte{node.PublicKey}, nil))
		enrolled, err := ListStoragelessNodes(t.Context(), ring)
		require.NoError(t, err)
		require.Empty(t, enrolled)
		revoked, err := ListNodes(t.Context(), ring, true)
		require.NoError(t, err)
		require.Len(t, revoked, 1)
		require.Equal(t, node.Name, revoked[0].Name)
	})
}
