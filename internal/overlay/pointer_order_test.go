package overlay

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// TCP can deliver the withdrawals of a leave during a partition after the node has restarted and published again.
func TestDelayedWithdrawalKeepsTheNextSessionsPublication(t *testing.T) {
	now := time.Now()
	publication := pointer{publisher: &member{session: 2}, expiry: now.Add(time.Minute)}
	withdrawal := pointer{publisher: &member{session: 1}, expiry: now.Add(time.Minute + time.Second), isWithdrawn: true}
	for _, arrivals := range [][]pointer{{publication, withdrawal}, {withdrawal, publication}} {
		store := newPointerStore()
		require.True(t, store.addPointers(arrivals, false))
		require.Equal(t, 1, countLocations(store.getPointers(ID{}, now)))
		require.Equal(t, 1, countLocations(mergePointers(nil, arrivals...)))
	}
}
