package placement_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/placement"
	"github.com/pumalo/pumalo/internal/overlay"
)

const groupCount = 32

// model is a cluster whose plan is revised after each step of time.
type model struct {
	t        *testing.T
	plan     *placement.Plan
	peers    []placement.Peer
	now      time.Time
	absences map[overlay.ID]time.Duration

	createdCount, movedCount int
}

func newModel(t *testing.T, peerCount int) *model {
	m := &model{t: t, plan: &placement.Plan{}, now: time.Unix(1e9, 0)}
	m.addPeers(peerCount)
	m.advance(time.Minute)
	m.movedCount = 0
	return m
}

func (m *model) addPeers(count int) {
	for range count {
		m.createdCount++
		name := fmt.Sprint("peer-", m.createdCount)
		m.peers = append(m.peers, placement.Peer{
			Member: placement.Member{ID: overlay.HashID([]byte(name)), Address: name}, Machine: name, CapacityBytes: 1 << 40, SpareBytes: 1 << 39,
			SupportsMirrors: true,
		})
	}
}

func (m *model) advance(duration time.Duration) {
	m.now = m.now.Add(duration)
	machines := map[overlay.ID]string{}
	for _, peer := range m.peers {
		machines[peer.ID] = peer.Machine
	}
	m.absences = placement.UpdateAbsences(m.plan, m.peers, m.absences, duration)
	policy := placement.Policy{GroupCount: groupCount, RepairGracePeriod: time.Minute}
	revised, _ := policy.Revise(m.plan, placement.Census{Time: m.now, Peers: m.peers, Absences: m.absences, MayGrow: true})
	for group, slots := range revised.Groups {
		isTaken := map[string]bool{}
		for index, member := range slots {
			require.False(m.t, isTaken[machines[member.ID]], "two slots of one group are on one machine")
			isTaken[machines[member.ID]] = machines[member.ID] != ""
			if !m.plan.IsAssigned(member.ID, group, uint8(len(slots)), uint8(index)) {
				m.movedCount++
			}
		}
		for index, mirror := range revised.GetMirrors(group) {
			if !mirror.IsVacant() && !m.plan.IsMirror(mirror.ID, group, uint8(len(slots)), uint8(index)) {
				m.movedCount++
			}
		}
	}
	m.plan = revised
}

func (m *model) countSlots() (counts []int) {
	byID := map[overlay.ID]int{}
	for _, member := range slices.Concat(m.plan.Groups...) {
		byID[member.ID]++
	}
	for _, peer := range m.peers {
		counts = append(counts, byID[peer.ID])
	}
	return counts
}

func (m *model) getMaxAbsentCount() (maxCount int) {
	for _, slots := range m.plan.Groups {
		maxCount = max(maxCount, len(slices.DeleteFunc(slices.Clone(slots), func(member placement.Member) bool {
			_, isAbsent := m.absences[member.ID]
			return !isAbsent && !member.IsVacant()
		})))
	}
	return maxCount
}

func TestWidthFollowsTheClusterAndLoadStaysBalanced(t *testing.T) {
	m := newModel(t, 5)
	require.Zero(t, m.plan.Code.Width)
	for _, step := range []struct{ peerCount, width int }{{6, 6}, {11, 8}, {59, 45}, {100, 60}, {600, 60}} {
		m.addPeers(step.peerCount - len(m.peers))
		m.advance(time.Minute)
		require.Equal(t, step.width, m.plan.Code.Width)
		require.LessOrEqual(t, float64(slices.Max(m.countSlots())), 1.25*float64(groupCount*step.width)/float64(step.peerCount)+1)
		settled := m.plan
		m.advance(time.Minute)
		require.Same(t, settled, m.plan)
	}
	m.peers = m.peers[:20]
	m.advance(time.Minute)
	m.advance(90 * time.Hour)
	require.Equal(t, 60, m.plan.Code.Width)
	m.advance(10 * time.Hour)
	m.advance(time.Hour)
	require.Equal(t, 16, m.plan.Code.Width)
	require.Zero(t, slices.Index(m.countSlots(), 0)+1)
}

func TestSlotsFollowMachinesCapacityAndSpace(t *testing.T) {
	m := &model{t: t, plan: &placement.Plan{}}
	m.addPeers(200)
	for index := range m.peers {
		m.peers[index].Machine = fmt.Sprint("machine-", index/2)
	}
	m.peers[0].CapacityBytes *= 2
	m.peers[2].SpareBytes = 0
	m.advance(time.Minute)
	counts := m.countSlots()
	require.InDelta(t, 2*counts[100], counts[0], 3)
	require.Zero(t, counts[2])
}

func TestDrainingPeerLosesItsSlotsAtOnce(t *testing.T) {
	for _, peerCount := range []int{8, 100} {
		m := newModel(t, peerCount)
		m.peers[0].IsDraining = true
		m.advance(time.Second)
		require.Zero(t, m.countSlots()[0])
		require.Zero(t, m.getMaxAbsentCount())
	}
}

func TestEveningAndWeekendMoveAlmostNothing(t *testing.T) {
	for _, departureMinutes := range []int{1, 60, 180} {
		m := newModel(t, 600)
		everyone := m.peers
		for minute := 10; minute < departureMinutes+10; minute += 10 {
			m.peers = everyone[:600-360*min(minute, departureMinutes)/departureMinutes]
			m.advance(10 * time.Minute)
		}
		for range 62 {
			m.advance(time.Hour)
		}
		for minute := 10; minute < departureMinutes+10; minute += 10 {
			m.peers = everyone[:240+360*min(minute, departureMinutes)/departureMinutes]
			m.advance(10 * time.Minute)
		}
		require.Zero(t, m.movedCount, "departures over %d minutes", departureMinutes)
		require.False(t, m.plan.ExpectsAbsentPeers())
	}
}

func TestAbsentPeersAreExpectedWhileTheirCountChanges(t *testing.T) {
	m := newModel(t, 200)
	everyone := m.peers
	for _, step := range []struct {
		peerCount  int
		duration   time.Duration
		isExpected bool
	}{
		{196, time.Minute, false}, // within the tolerance
		{195, time.Minute, true}, {191, 29 * time.Minute, true}, {191, 2 * time.Minute, false},
		{190, time.Minute, true},
		{80, time.Minute, true}, {80, 12 * time.Hour, true},
		{170, time.Minute, true}, {180, 29 * time.Minute, true}, {182, 29 * time.Minute, true}, {182, 2 * time.Minute, false},
		{190, time.Minute, true}, {196, time.Minute, false},
	} {
		m.peers = everyone[:step.peerCount]
		m.advance(step.duration)
		decoded, err := placement.DecodePlan(m.plan.Encode(), groupCount)
		require.NoError(t, err)
		require.Equal(t, m.plan.Presence, decoded.Presence)
		require.Equal(t, step.isExpected, m.plan.ExpectsAbsentPeers(), "step %+v", step)
	}
}

func TestAlwaysOnPeersAreReplacedDuringTheNight(t *testing.T) {
	m := newModel(t, 600)
	m.markAlwaysOn(240)
	lostCount := 0
	for _, count := range m.countSlots()[120:240] {
		lostCount += count
	}
	m.peers, m.movedCount = m.peers[:120], 0
	m.advance(time.Minute)
	m.advance(2 * time.Hour)
	require.InDelta(t, lostCount, m.movedCount, 60)
	m.requireNightSlots()
}

func TestChurnIsRepairedLazilyAndOnce(t *testing.T) {
	m, random := newModel(t, 600), rand.New(rand.NewPCG(1, 0))
	lostCount, maxAbsentCount := 0, 0
	for range 24 * 6 { // 5% leave each hour
		for range 5 {
			index := random.IntN(len(m.peers))
			lostCount += m.countSlots()[index]
			m.peers = slices.Delete(m.peers, index, index+1)
		}
		m.addPeers(5)
		m.advance(10 * time.Minute)
		maxAbsentCount = max(maxAbsentCount, m.getMaxAbsentCount())
		require.False(t, m.plan.ExpectsAbsentPeers())
	}
	t.Logf("%d slots were lost and %d moved; at most %d of a group were absent", lostCount, m.movedCount, maxAbsentCount)
	require.Less(t, m.movedCount, lostCount*11/10)
	require.Less(t, maxAbsentCount, m.plan.Code.Width-m.plan.Code.DataCount-4)
}

func FuzzDecodePlan(f *testing.F) {
	plan, _ := placement.Policy{GroupCount: 2}.Revise(&placement.Plan{}, placement.Census{Peers: newModel(&testing.T{}, 7).peers, MayGrow: true})
	encoded, _ := plan.Encode().MarshalVT()
	f.Add(encoded)
	plan.Mirrors = plan.Groups
	encoded, _ = plan.Encode().MarshalVT()
	f.Add(encoded)
	f.Fuzz(func(t *testing.T, data []byte) {
		var message archivepb.Plan
		if message.UnmarshalVT(data) != nil {
			return
		}
		if decoded, err := placement.DecodePlan(&message, 2); err == nil {
			again, err := placement.DecodePlan(decoded.Encode(), 2)
			require.NoError(t, err)
			require.Equal(t, decoded.ListMembers(), again.ListMembers())
		}
	})
}
