package placement

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/overlay"
)

func TestRetiredPeersCauseNoShortage(t *testing.T) {
	for _, name := range []string{"drained", "revoked", "revoked while it answers", "revoked after it lost its slots"} {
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
				retired := census.Peers[last].ID
				switch name {
				case "drained":
					census.Peers[last].IsDraining = true
				case "revoked while it answers":
					census.Revoked = append(census.Revoked, retired)
				case "revoked after it lost its slots":
					census.Peers, census.Absences = census.Peers[:last], map[overlay.ID]time.Duration{retired: 2 * time.Hour}
				}
				revise()
				if census.Peers = census.Peers[:last]; name != "drained" && !slices.Contains(census.Revoked, retired) {
					census.Revoked = append(census.Revoked, retired)
				}
				revise()
				require.Equal(t, last, plan.usualPeerCount)
				require.False(t, plan.ExpectsAbsentPeers())
			}
			require.Equal(t, 6, plan.Code.Width)
			require.Zero(t, plan.CountVacancies(0))
		})
	}
}
