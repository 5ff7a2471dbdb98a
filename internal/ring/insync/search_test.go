package insync

import (
	"flag"
	"fmt"
	"hash/maphash"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
)

var isLong = flag.Bool("insync.long", false, "also search the larger models, which takes several GB for each")

// searchStates visits every reachable state, breadth first, and identifies them by 64-bit fingerprints. It returns the
// first violation with a shortest path to it.
func (m model) searchStates() (counterexample []string, stateCount int) {
	seed := maphash.MakeSeed()
	getFingerprint := func(s *modelState) uint64 {
		return maphash.Bytes(seed, unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Sizeof(*s)))
	}
	initial := m.newInitialState()
	parents := map[uint64]uint64{getFingerprint(&initial): 0}
	var next modelState
	for level := []modelState{initial}; len(level) > 0; {
		var nextLevel []modelState
		for i := range level {
			current := &level[i]
			fingerprint := getFingerprint(current)
			if violation := m.findViolation(current); violation != "" {
				var path []uint64
				for ; parents[fingerprint] != 0; fingerprint = parents[fingerprint] {
					path = append(path, fingerprint)
				}
				slices.Reverse(path)
				return append(m.describePath(path, getFingerprint), violation), len(parents)
			}
			m.visitSuccessors(current, func(_ step, change func(*modelState)) {
				next = *current
				if change(&next); next == *current {
					return
				}
				nextFingerprint := getFingerprint(&next)
				if _, isKnown := parents[nextFingerprint]; !isKnown {
					parents[nextFingerprint], nextLevel = fingerprint, append(nextLevel, next)
				}
			})
		}
		level = nextLevel
	}
	return nil, len(parents)
}

func (m model) describePath(path []uint64, getFingerprint func(*modelState) uint64) (steps []string) {
	state := m.newInitialState()
	for _, expected := range path {
		current := state
		m.visitSuccessors(&current, func(name step, change func(*modelState)) {
			next := current
			if change(&next); state == current && getFingerprint(&next) == expected {
				state, steps = next, append(steps, fmt.Sprintf("%s (%d, %d)", name.action, name.subject, name.object))
			}
		})
	}
	return steps
}

// Member 0 is the first leader. Each model is searched with it as the standby, and with a follower.
var (
	quickModels = map[string]model{
		"three witnesses, two restarts": {witnessSets: [][]int{{0, 1, 2}}, maxTerm: 1, maxWrites: 1, maxMemberRestarts: 1, maxWitnessRestarts: 1},
		"two witnesses, two writes":     {witnessSets: [][]int{{0, 1}}, maxTerm: 1, maxWrites: 2},
		"an election":                   {witnessSets: [][]int{{0}}, maxTerm: 2, maxWrites: 1, maxMemberRestarts: 1},
		"a new set":                     {witnessSets: [][]int{{0}, {1}}, maxTerm: 1, maxWrites: 1},
	}
	longModels = map[string]model{
		"a new set, a restart":   {witnessSets: [][]int{{0}, {1}}, maxTerm: 1, maxWrites: 1, maxMemberRestarts: 1},
		"two elections":          {witnessSets: [][]int{{0}}, maxTerm: 3, maxWrites: 1},
		"an election, a new set": {witnessSets: [][]int{{0}, {1}}, maxTerm: 2, maxWrites: 1, lacksOwnWitness: true},
	}
)

func TestNoReadIsStale(t *testing.T) {
	modelGroups := []map[string]model{quickModels}
	if *isLong {
		modelGroups = append(modelGroups, longModels)
	}
	for _, models := range modelGroups {
		for name, searched := range models {
			for standby := range 2 {
				t.Run(fmt.Sprintf("%s, standby %d", name, standby), func(t *testing.T) {
					t.Parallel()
					searched := searched
					searched.standby = standby
					counterexample, stateCount := searched.searchStates()
					require.Empty(t, counterexample)
					t.Logf("%d states", stateCount)
				})
			}
		}
	}
}

func TestEveryRuleIsNecessary(t *testing.T) {
	const witnesses, election, newSet = "three witnesses, two restarts", "an election", "a new set"
	cases := map[rule]struct {
		name, modelName string
		standby         int
	}{
		commitWaitsForListedMembers:    {"a commit waits for listed members", witnesses, 1},
		newLeaderWaitsToo:              {"a new leader waits too", election, 0},
		exclusionNeedsQuorum:           {"an exclusion needs its quorum", witnesses, 1},
		leaseNeedsMajority:             {"a lease needs a majority", witnesses, 1},
		exclusionWaitsForLease:         {"an exclusion waits for the lease", witnesses, 1},
		witnessRefusesExcludedMember:   {"a witness refuses an excluded member", witnesses, 1},
		restartedWitnessGrantsNothing:  {"a restarted witness grants nothing", witnesses, 1},
		restartedWitnessAssumesLease:   {"a restarted witness assumes a lease", witnesses, 1},
		standbyNeedsOwnWitness:         {"a standby needs its own witness", witnesses, 1},
		restartedMemberIsUnlisted:      {"a restarted member is not listed", witnesses, 1},
		confirmationNamesIncarnation:   {"a confirmation names its incarnation", witnesses, 1},
		confirmedEntriesAreUndecided:   {"confirmed entries are undecided", witnesses, 1},
		peerLeaseEndsFirst:             {"a peer's lease ends first", witnesses, 1},
		confirmationWaitsForPeerLeases: {"a confirmation waits for peers' leases", witnesses, 1},
		standbyNeedsEverySet:           {"a standby needs every set", newSet, 1},
		commitNeedsEverySet:            {"a commit needs every set", newSet, 1},
		leaderIsNoStandby:              {"a leader is no standby", witnesses, 0},
		confirmationFollowsLeaderSync:  {"a confirmation follows the leader's sync", election, 1},
		decisionWaitsForListedMembers:  {"a commit without a leader waits for listed members", witnesses, 1},
		decisionWaitsForLeaderDeadline: {"a commit without a leader waits for the leader's deadline", witnesses, 1},
		overdueEntriesAreUndecided:     {"a leader's overdue entries are undecided", witnesses, 1},
	}
	require.Len(t, cases, int(ruleCount)-1)
	for omitted, testCase := range cases {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			searched := quickModels[testCase.modelName]
			searched.standby, searched.omittedRule = testCase.standby, omitted
			counterexample, _ := searched.searchStates()
			require.NotEmpty(t, counterexample)
			t.Logf("%q", counterexample)
		})
	}
}
