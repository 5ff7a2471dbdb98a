package placement_test

import (
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/placement"
	"github.com/pumalo/pumalo/internal/overlay"
)

func (m *model) markAlwaysOn(count int) {
	for index := range count {
		m.peers[index].IsAlwaysOn = true
	}
	m.advance(time.Minute)
}

// requireNightSlots checks each group against the failure of its two present always-on peers with the most slots.
func (m *model) requireNightSlots() {
	m.t.Helper()
	decoded, err := placement.DecodePlan(m.plan.Encode(), groupCount)
	require.NoError(m.t, err)
	require.Equal(m.t, m.plan, decoded)
	night := m.plan.GetNightPlan()
	for group, slots := range night.Groups {
		slotCounts, totalCount := map[overlay.ID]int{}, 0
		for _, member := range slots {
			if _, isAbsent := m.absences[member.ID]; member.IsAlwaysOn && !isAbsent {
				slotCounts[member.ID], totalCount = slotCounts[member.ID]+1, totalCount+1
			}
		}
		counts := slices.Sorted(maps.Values(slotCounts))
		require.GreaterOrEqual(m.t, totalCount-counts[len(counts)-1]-counts[len(counts)-2], m.plan.Code.DataCount, "group %d", group)
		require.True(m.t, night.SurvivesNight(group, math.MaxUint64))
	}
}

func (m *model) requireSettled() {
	m.t.Helper()
	for range 5 {
		m.advance(time.Minute)
	}
	movedCount := m.movedCount
	m.advance(time.Minute)
	require.Equal(m.t, movedCount, m.movedCount, "slots keep moving")
}

func (m *model) getAlwaysOnStorageFactor() float64 {
	slots := slices.DeleteFunc(slices.Concat(m.plan.GetNightPlan().Groups...), placement.Member.IsVacant)
	return float64(len(slots)) / groupCount / float64(m.plan.Code.DataCount)
}

func TestAnyTwoOfTwelveAlwaysOnPeersCanFail(t *testing.T) {
	for _, size := range [][2]int{{12, 12}, {16, 12}, {20, 12}, {24, 12}, {40, 16}, {50, 13}, {100, 12}, {100, 20}, {100, 40}, {600, 240}} {
		t.Run(fmt.Sprint(size), func(t *testing.T) {
			m := newModel(t, size[0])
			m.markAlwaysOn(size[1])
			m.requireNightSlots()
			m.requireSettled()
			m.requireNightSlots()
			t.Logf("always-on peers store %.2f times the data, %.2f of it in mirrors", m.getAlwaysOnStorageFactor(),
				float64(m.plan.CountMirrors())/groupCount/float64(m.plan.Code.DataCount))
			require.LessOrEqual(t, m.getAlwaysOnStorageFactor(), max(1.35, 1.8*float64(size[1])/float64(size[0])))

			everyone, movedCount := m.peers, m.movedCount
			m.peers = everyone[:size[1]]
			for range 12 {
				m.advance(time.Hour)
			}
			m.peers = everyone
			m.advance(time.Minute)
			require.Equal(t, movedCount, m.movedCount, "the night moved slots")
		})
	}
}

func TestNightSlotsOutlastRandomChanges(t *testing.T) {
	for seed := range uint64(4) {
		random := rand.New(rand.NewPCG(seed, 0))
		m := newModel(t, 14+random.IntN(60))
		m.markAlwaysOn(placement.MinAlwaysOnCount)
		for range 12 {
			index, addedCount := random.IntN(len(m.peers)), 1+random.IntN(4)
			m.addPeers(addedCount)
			m.peers[len(m.peers)-1].IsAlwaysOn = m.peers[index].IsAlwaysOn || random.IntN(2) == 0
			if random.IntN(2) == 0 {
				m.peers[index].IsDraining = true
				m.advance(time.Minute)
			}
			m.peers = slices.Delete(m.peers, index, index+1)
			m.advance(time.Minute)
			m.advance(2 * time.Hour)
			m.requireNightSlots()
		}
		m.requireSettled()
	}
}

func TestMirrorsFollowUpgradesAndEndOnceTheSlotsSuffice(t *testing.T) {
	m := newModel(t, 100)
	for _, supportsMirrors := range []bool{false, true} {
		for index := range m.peers {
			m.peers[index].SupportsMirrors = supportsMirrors
		}
		m.markAlwaysOn(12)
		require.Equal(t, supportsMirrors, m.plan.CountMirrors() > 0)
	}
	policy := placement.Policy{GroupCount: groupCount, RepairGracePeriod: time.Minute}
	revised, _ := policy.Revise(m.plan, placement.Census{Time: m.now, Peers: m.peers, HasDivergentPlan: true})
	require.Positive(t, revised.ID.Compare(m.plan.ID))
	require.Equal(t, m.plan.Mirrors, revised.Mirrors)

	m.markAlwaysOn(40)
	require.Zero(t, m.plan.CountMirrors())
	m.requireNightSlots()
}

func TestAlwaysOnPeersWithoutSpaceGetNoFurtherSlots(t *testing.T) {
	m := newModel(t, 100)
	for index := range m.peers {
		m.peers[index].FragmentBytes = 1 << 30
		if index < 6 {
			m.peers[index].SpareBytes = 1 << 20
		}
	}
	m.markAlwaysOn(12)
	require.Zero(t, m.movedCount)
	require.False(t, m.plan.SurvivesNight(0, math.MaxUint64))
}
