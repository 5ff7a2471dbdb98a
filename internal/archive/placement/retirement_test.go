package placement

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/overlay"
)

func TestRetiredPeersCauseNoShortage(t *testing.T) {
	for name, isDrained := range map[string]bool{"drained and revoked": true, "only revoked": false} {
		t.Run(name, func(t *testing.T) {
			census := Census{Time: time.Unix(1e9, 0), MayGrow: true}
			for index := range byte(12) {
				census.Peers = append(census.Peers, Peer{Member: Member{ID: overlay.ID{index + 1}}, Machine: string(rune(index)), CapacityBytes: 1 << 30, SpareBytes: 1 << 30})
			}
			plan := &Plan{}
			revise := func() {
				for range 2 {
					revised, _ := Policy{GroupCount: 4, RepairGracePeriod: time.Minute}.Revise(plan, census)
					var err error
					plan, err = DecodePlan(revised.Encode(), 4)
					require.NoError(t, err)
				}
			}
			revise()
			for last := 11; last >= 6; last-- {
				census.Peers[last].IsDraining = isDrained
				revise()
				census.Peers, census.Revoked = census.Peers[:last], append(census.Revoked, census.Peers[last].ID)
				revise()
				require.Equal(t, last, plan.usualPeerCount)
				require.False(t, plan.ExpectsAbsentPeers())
			}
			require.Equal(t, 6, plan.Code.Width)
			require.Zero(t, plan.CountVacancies(0))
		})
	}
}
