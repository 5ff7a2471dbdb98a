package enrollment

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/pki"
)

func TestOneMemberUnwrapsForAnUnrevokedPeerOnly(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		owner, revoked := f.newAgent("owner"), f.newAgent("revoked")
		revoked.FindSeeds(t.Context())
		secret, wrapped, err := FetchDiskKey(t.Context(), owner.transport, serverAddresses[:1], nil)
		require.NoError(t, err)
		_, revokedWrapped, err := FetchDiskKey(t.Context(), revoked.transport, serverAddresses, nil)
		require.NoError(t, err)
		_, _, err = FetchDiskKey(t.Context(), owner.transport, serverAddresses, revokedWrapped)
		require.ErrorContains(t, err, "belongs to another peer")

		time.Sleep(time.Second)
		require.NoError(t, RevokeNode(t.Context(), f.ring.NewClient(nil), "revoked"))
		_, _, err = FetchDiskKey(t.Context(), revoked.transport, serverAddresses, revokedWrapped)
		require.ErrorContains(t, err, "has been revoked", "before the members' next refresh")
		time.Sleep(2 * refreshInterval)
		for _, address := range f.ring.GetAddresses() {
			f.ring.Network.SetReachable("server2", address, false)
		}
		_, _, err = FetchDiskKey(t.Context(), revoked.transport, []string{"server2"}, revokedWrapped)
		require.ErrorContains(t, err, "has been revoked", "without the ring")
		unwrapped, _, err := FetchDiskKey(t.Context(), owner.transport, []string{"server2"}, wrapped)
		require.NoError(t, err)
		require.Equal(t, secret, unwrapped)
	})
}

func TestEncryptionSettingReachesEveryPeerWithinAMinute(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t)
		agent := f.newAgent("peer")
		f.startTask(agent.Run)
		time.Sleep(time.Minute)
		require.False(t, agent.identity.Credentials.IsEncryptionRequired())
		require.NoError(t, EnableEncryption(t.Context(), f.ring.NewClient(nil)))
		time.Sleep(time.Minute)
		saved, err := pki.LoadCredentials(agent.identity.Directory)
		require.NoError(t, err)
		require.True(t, saved.IsEncryptionRequired())
	})
}

func TestEncryptionWaitsForTheUpgradeOfEveryNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ring := newFixture(t, newPeerNode("previous", FormatLevelEncryption-1)).ring.NewClient(nil)
		require.ErrorContains(t, EnableEncryption(t.Context(), ring), "upgrade or revoke these nodes: previous")
		isEnabled, err := ReadEncryptionSetting(t.Context(), ring)
		require.NoError(t, err)
		require.False(t, isEnabled)
	})
}
