package enrollment

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/rpc"
)

func TestPeerRegistryOmitsRingMembersAndLostOrRevokedPeers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ringMember := newPeerNode("ring1", 1)
		ringMember.Role = rpc.RoleRing
		ring := newFixture(t, ringMember, newPeerNode("a", 1), newPeerNode("b", 1), newPeerNode("c", 1)).ring.NewClient(nil)
		registry := PeerRegistry{Ring: ring}
		requireNames := func(expected ...string) {
			t.Helper()
			names, err := registry.ListPeerNames(t.Context())
			require.NoError(t, err)
			require.Equal(t, expected, names)
		}
		requireNames("a", "b", "c")
		require.NoError(t, registry.MarkLost(t.Context(), []string{"a", "c"}))
		requireNames("b")
		require.NoError(t, registry.UnmarkLost(t.Context(), "a"))
		require.NoError(t, registry.UnmarkLost(t.Context(), "b"))
		require.NoError(t, RevokeNode(t.Context(), ring, "c"))
		requireNames("a", "b")
		require.NoError(t, registerNode(t.Context(), ring, newPeerNode("c", 1), true))
		requireNames("a", "b", "c")
	})
}
