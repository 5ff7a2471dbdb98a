package ring_test

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
)

// The durations in this file are on the fake clock, so they do not depend on the machine.

var withWitnesses = ringtest.Options{MemberCount: 5, WitnessCount: 5}

// runInSync starts test once every member is in sync, and the counter is 1.
func runInSync(t *testing.T, options ringtest.Options, test func(*fixture)) {
	runWithRing(t, options, func(f *fixture) {
		f.incrementCounter()
		f.waitUntilInSync(len(f.Members), len(f.Witnesses))
		test(f)
	})
}

func (f *fixture) waitUntilInSync(memberCount, witnessCount int) ringclient.Status {
	f.t.Helper()
	return f.waitForStatus(fmt.Sprintf("%d members are in sync with %d witnesses", memberCount, witnessCount), func(status ringclient.Status) bool {
		inSync := slices.DeleteFunc(slices.Clone(status.Members), func(member ringclient.MemberStatus) bool { return !member.IsInSync })
		isAnyAbsent := slices.ContainsFunc(status.Witnesses, func(witness ringclient.WitnessStatus) bool { return !witness.IsReachable })
		return status.Leader != "" && len(inSync) == memberCount && len(status.Witnesses) == witnessCount && !isAnyAbsent
	})
}

// separate drops all messages between each of left and each of right.
func (f *fixture) separate(left, right []string) {
	for _, first := range left {
		for _, second := range right {
			f.Network.SetReachable(first, second, false)
			f.Network.SetReachable(second, first, false)
		}
	}
}

// isolate cuts a member off from the other members, the witnesses and the fixture's client.
func (f *fixture) isolate(name string) {
	f.partition(name)
	f.separate([]string{name}, f.listWitnessNames())
}

// splitNames returns the names of selected, and those of the other members.
func (f *fixture) splitNames(selected []*ringtest.Member) (selectedNames, otherNames []string) {
	for _, member := range f.Members {
		if slices.Contains(selected, member) {
			selectedNames = append(selectedNames, member.Name)
		} else {
			otherNames = append(otherNames, member.Name)
		}
	}
	return selectedNames, otherNames
}

func (f *fixture) listWitnessNames() (names []string) {
	for _, witness := range f.Witnesses {
		names = append(names, witness.Name)
	}
	return names
}

func (f *fixture) requireUnreadable(client *ringclient.Client) {
	f.t.Helper()
	_, _, err := client.ReadLeased(f.newContext(), []id.Identity{f.identity})
	require.ErrorIs(f.t, err, errkind.Unavailable)
}

// selectVictims returns count members, with or without the leader.
func (f *fixture) selectVictims(count int, includesLeader bool) []*ringtest.Member {
	if includesLeader {
		return append(f.listFollowers()[:count-1], f.waitForLeader())
	}
	return f.listFollowers()[:count]
}

func TestCurrentReadsContinueWithoutAMajority(t *testing.T) {
	for _, victimCount := range []int{3, 4} {
		for _, includesLeader := range []bool{false, true} {
			for faultName, inject := range map[string]func(*fixture, *ringtest.Member){
				"killed":  func(_ *fixture, victim *ringtest.Member) { victim.Kill() },
				"cut off": func(f *fixture, victim *ringtest.Member) { f.isolate(victim.Name) },
			} {
				t.Run(fmt.Sprintf("%d %s, the leader too: %t", victimCount, faultName, includesLeader), func(t *testing.T) {
					runInSync(t, withWitnesses, func(f *fixture) {
						victims, last := f.selectVictims(victimCount, includesLeader), f.incrementCounter()
						time.Sleep(time.Millisecond)
						for _, victim := range victims {
							inject(f, victim)
						}
						require.Less(f.t, measureDuration(func() { require.Equal(f.t, newVersion(2), f.readPointer(f.identity).Version) }), 1300*time.Millisecond)

						time.Sleep(time.Minute)
						require.ErrorIs(f.t, f.tryCommit(newSwap(f.identity, 2, 3)), errkind.Unavailable)
						require.ErrorIs(f.t, f.client.CheckMajority(f.newContext()), errkind.Unavailable)
						reader := f.NewClient(nil)
						_, index, err := reader.Read(f.newContext(), []id.Identity{f.identity})
						require.NoError(f.t, err)
						require.Equal(f.t, last.Index, index)
						require.Zero(f.t, measureDuration(func() {
							pointers, _, err := reader.ReadLeased(f.newContext(), []id.Identity{f.identity})
							require.NoError(f.t, err)
							require.Equal(f.t, newVersion(2), pointers[0].Version)
						}), "the standby has granted a lease")

						f.repairEverything()
						f.waitUntilHealthy(5)
						f.incrementCounter()
						f.waitUntilInSync(5, 5)
					})
				})
			}
		}
	}
}

// TestSurvivorsDecideACommitInFlight cuts three members off at each stage of a commit.
func TestSurvivorsDecideACommitInFlight(t *testing.T) {
	for _, includesLeader := range []bool{false, true} {
		for stage := range 6 {
			t.Run(fmt.Sprintf("stage %d, the leader too: %t", stage, includesLeader), func(t *testing.T) {
				runInSync(t, withWitnesses, func(f *fixture) {
					victims := f.selectVictims(3, includesLeader)
					var commitErr error
					var writer sync.WaitGroup
					writer.Go(func() { commitErr = f.tryCommit(newSwap(f.identity, 1, 2)) })
					time.Sleep(time.Duration(stage)*oneWayDelay + oneWayDelay/2)
					f.separate(f.splitNames(victims))
					time.Sleep(time.Millisecond)
					for _, victim := range victims {
						victim.Kill()
					}
					writer.Wait()

					pointers, _, err := f.NewClient(nil).Read(f.newContext(), []id.Identity{f.identity})
					require.NoError(f.t, err)
					if commitErr == nil {
						require.Equal(f.t, newVersion(2), pointers[0].Version)
					}
					// The other three alone must not lose what the survivors have revealed.
					for _, member := range f.Members {
						if slices.Contains(victims, member) {
							member.Start()
						} else {
							member.Kill()
						}
					}
					f.waitForLeader()
					time.Sleep(time.Second)
					if pointers[0].Version == newVersion(2) {
						require.Equal(f.t, newVersion(2), f.readPointer(f.identity).Version)
					}
				})
			})
		}
	}
}

// TestLeaderHidesNoCommitThatStandbysReveal leaves the leader with a majority, but without witnesses to drop the other two.
func TestLeaderHidesNoCommitThatStandbysReveal(t *testing.T) {
	runInSync(t, withWitnesses, func(f *fixture) {
		other, writer, standbyReader := id.NewIdentity(), f.NewClient(nil), f.NewClient(nil)
		require.NoError(f.t, writer.CheckMajority(f.newContext()))
		minority, majority := f.splitNames(f.listFollowers()[:2])
		f.separate(majority, append(f.listWitnessNames(), "ring-client3"))
		time.AfterFunc(oneWayDelay+oneWayDelay/2, func() {
			for _, from := range minority {
				for _, to := range majority {
					f.Network.SetReachable(from, to, false)
				}
			}
		})
		time.AfterFunc(4*oneWayDelay, func() { f.separate(minority, majority) })
		ctx, cancel := context.WithTimeout(f.t.Context(), 100*time.Millisecond)
		defer cancel()
		_, err := writer.Commit(ctx, newSwap(f.identity, 1, 2))
		require.ErrorIs(f.t, err, errkind.OutcomeUnknown)

		pointers, _, err := standbyReader.Read(f.newContext(), []id.Identity{f.identity})
		require.NoError(f.t, err)
		require.Equal(f.t, newVersion(2), pointers[0].Version)
		f.separate(minority, []string{clientAddress})
		f.requireUnreadable(f.client)
		_, _, err = f.client.ReadLeased(f.newContext(), []id.Identity{other})
		require.NoError(f.t, err)
	})
}

func TestUndecidedCommitBlocksOnlyItsPointers(t *testing.T) {
	runInSync(t, withWitnesses, func(f *fixture) {
		other, victims := id.NewIdentity(), f.selectVictims(4, true)
		f.mustCommit(newSwap(other, 0, 7))
		survivor := slices.DeleteFunc(slices.Clone(f.Members), func(member *ringtest.Member) bool { return slices.Contains(victims, member) })[0]
		time.AfterFunc(2*oneWayDelay+oneWayDelay/2, func() { f.Network.SetReachable(victims[3].Name, survivor.Name, false) })
		f.incrementCounter()
		for _, victim := range victims {
			victim.Kill()
		}
		pointers, index, err := f.client.ReadLeased(f.newContext(), []id.Identity{other})
		require.NoError(f.t, err)
		require.Equal(f.t, newVersion(7), pointers[0].Version)
		require.Zero(f.t, index)
		f.requireUnreadable(f.NewClient(nil))
		_, _, err = f.NewClient(nil).Read(f.newContext(), nil)
		require.ErrorContains(f.t, err, "a change that was in flight")
	})
}

func TestWritePauseWhenAMemberFails(t *testing.T) {
	for name, testCase := range map[string]struct {
		inject   func(*fixture)
		maxPause time.Duration
	}{
		"follower killed":  {func(f *fixture) { f.listFollowers()[0].Kill() }, 10 * oneWayDelay},
		"follower cut off": {func(f *fixture) { f.partition(f.listFollowers()[0].Name) }, 160 * time.Millisecond},
		"leader killed":    {func(f *fixture) { f.waitForLeader().Kill() }, 30 * time.Millisecond},
		"leader cut off":   {func(f *fixture) { f.partition(f.waitForLeader().Name) }, 800 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			runInSync(t, withWitnesses, func(f *fixture) {
				for range 5 {
					time.Sleep(time.Second)
					testCase.inject(f)
					for range 100 {
						require.Less(f.t, measureDuration(func() { f.incrementCounter() }), testCase.maxPause)
						time.Sleep(20 * time.Millisecond)
					}
					f.repairEverything()
					f.waitUntilInSync(5, 5)
				}
			})
		})
	}
}

func TestSlowFollowerStopsDelayingCommits(t *testing.T) {
	runInSync(t, withWitnesses, func(f *fixture) {
		slow := f.listFollowers()[0]
		slow.Endpoint.SetDelay(20 * time.Millisecond)
		for range 50 {
			f.incrementCounter()
		}
		require.Less(f.t, measureDuration(func() {
			for range 2000 {
				f.incrementCounter()
			}
		}), 2000*5*oneWayDelay)
		slow.Endpoint.SetDelay(0)
		f.waitUntilInSync(5, 5)
	})
}

func TestExcludedMemberAnswersNoRead(t *testing.T) {
	runInSync(t, withWitnesses, func(f *fixture) {
		lagging := f.listFollowers()[0]
		f.partition(lagging.Name)
		f.incrementCounter()
		for _, member := range f.Members {
			if member != lagging {
				member.Kill()
			}
		}
		f.requireUnreadable(f.NewClient(nil))
		for _, witness := range f.Witnesses {
			witness.Kill()
			witness.Start()
		}
		f.requireUnreadable(f.NewClient(nil))
	})
}

func TestRestartedMemberAnswersNoRead(t *testing.T) {
	runInSync(t, withWitnesses, func(f *fixture) {
		for _, member := range f.Members {
			member.Kill()
		}
		f.Members[0].Start()
		f.requireUnreadable(f.client)
		status, _ := f.client.GetStatus(f.newContext())
		require.Contains(f.t, status.Members[0].StandbyProblem, "has restarted")
	})
}

// TestLastKnownIsReadFromARebootedMinority varies the delay, so that the outage becomes known at each stage of a pass.
func TestLastKnownIsReadFromARebootedMinority(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		last := f.incrementCounter()
		time.Sleep(2 * time.Second)
		for _, member := range f.Members {
			member.CutPower(vfs.CrashCloneCfg{})
		}
		f.Members[0].Start()
		for delay := time.Millisecond; delay < 100*time.Millisecond; delay += 7 * time.Millisecond {
			f.Members[0].Endpoint.SetDelay(delay)
			lastKnown, err := f.NewClient(nil).GetLastKnown(f.newContext())
			require.NoError(f.t, err)
			require.Equal(f.t, last, lastKnown)
		}
	})
}

func TestStoppedMemberRestartsWithEveryAppliedCommit(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		last := f.incrementCounter()
		time.Sleep(20 * time.Millisecond)
		for _, member := range f.Members[1:] {
			member.Kill()
		}
		f.Members[0].Stop()
		f.Members[0].Start()
		lastKnown, err := f.NewClient(nil).GetLastKnown(f.newContext())
		require.NoError(f.t, err)
		require.Equal(f.t, last, lastKnown)
	})
}

func TestMajorityCommitsOnlyAfterTheStandbysLeases(t *testing.T) {
	runInSync(t, withWitnesses, func(f *fixture) {
		victims := f.selectVictims(3, true)
		for _, victim := range victims {
			victim.Kill()
		}
		victimNames, survivorNames := f.splitNames(victims)
		f.separate(victimNames, append(survivorNames, clientAddress))
		var history registerHistory
		history.record(history.clock.Add(1), registerCall{next: newVersion(1)})
		_, err := history.readVersion(f.newContext(), f.client, f.identity)
		require.NoError(f.t, err)
		for _, victim := range victims {
			victim.Start()
		}
		var reader sync.WaitGroup
		ctx, stopReader := context.WithTimeout(f.t.Context(), 10*time.Second)
		defer stopReader()
		reader.Go(func() { history.runLeasedReader(ctx, f.client, f.identity) })
		startTime := history.clock.Add(1)
		_, err = f.NewClient(nil).Commit(f.newContext(), newSwap(f.identity, 1, 2))
		assert.NoError(f.t, err)
		history.record(startTime, registerCall{expected: newVersion(1), next: newVersion(2)})
		reader.Wait()
		require.True(f.t, history.isLinearizable())
	})
}

func TestWitnessesOnTheMinoritySideKeepItReadable(t *testing.T) {
	runInSync(t, withWitnesses, func(f *fixture) {
		minority, majority := f.splitNames(f.listFollowers()[:1])
		writer := f.NewClient(nil)
		f.separate(slices.Concat(minority, f.listWitnessNames()[:3], []string{clientAddress}), majority)
		ctx, cancel := context.WithTimeout(f.t.Context(), 5*time.Second)
		defer cancel()
		_, err := writer.Commit(ctx, newSwap(f.identity, 1, 2))
		require.ErrorIs(f.t, err, errkind.OutcomeUnknown)
		require.Equal(f.t, newVersion(1), f.readPointer(f.identity).Version)
	})
}

func TestOperatorEndsAWaitForAMemberAndItsWitnesses(t *testing.T) {
	for _, includesLeader := range []bool{false, true} {
		t.Run(fmt.Sprint("the leader: ", includesLeader), func(t *testing.T) {
			runInSync(t, withWitnesses, func(f *fixture) {
				victim := f.selectVictims(1, includesLeader)[0]
				for _, witness := range f.Witnesses[:3] {
					witness.Kill()
				}
				victim.Kill()
				f.waitForStatus("a member names the remedy", func(status ringclient.Status) bool {
					return slices.ContainsFunc(status.Members, func(member ringclient.MemberStatus) bool {
						return member.Problem == fmt.Sprintf("cannot commit until %[1]s or 3 of the 5 witnesses answer. If %[1]s is not running, run `pumalo ring confirm-stopped %[1]s`", victim.Name)
					})
				})
				running := f.Members[(slices.Index(f.Members, victim)+1)%5]
				require.ErrorIs(f.t, f.client.ConfirmStopped(f.newContext(), running.Name), errkind.NotPermitted)
				require.ErrorIs(f.t, f.client.ConfirmStopped(f.newContext(), "unknown"), errkind.NotFound)
				require.NoError(f.t, f.client.ConfirmStopped(f.newContext(), victim.Name))
				f.waitUntilInSync(4, 2)
				f.incrementCounter()
			})
		})
	}
}

func TestRestartedWitnessesLetAMajorityCommit(t *testing.T) {
	runInSync(t, withWitnesses, func(f *fixture) {
		for _, member := range f.Members {
			member.Kill()
		}
		for _, witness := range f.Witnesses {
			witness.Kill()
			witness.Start()
		}
		for _, member := range f.Members[:3] {
			member.Start()
		}
		f.incrementCounter()
		f.waitUntilInSync(3, 5)
	})
}

func TestStoppedPeersAreNoWitnesses(t *testing.T) {
	runInSync(t, withWitnesses, func(f *fixture) {
		for _, witness := range f.Witnesses {
			require.Less(f.t, measureDuration(witness.Stop), 300*time.Millisecond)
		}
		for _, member := range f.Members {
			member.Kill()
		}
		for _, member := range f.Members[:3] {
			member.Start()
		}
		f.incrementCounter()
	})
}

func TestMembersCommitWithoutAnyWitness(t *testing.T) {
	runInSync(t, withWitnesses, func(f *fixture) {
		for _, witness := range f.Witnesses {
			witness.Kill()
		}
		for _, member := range f.Members {
			member.Kill()
			member.Start()
		}
		f.incrementCounter()
		f.waitUntilInSync(0, 0)
		f.listFollowers()[0].Kill()
		f.incrementCounter()
	})
}

func TestWitnessesAreReplacedAndAlwaysOnPeersPreferred(t *testing.T) {
	runWithRing(t, ringtest.Options{MemberCount: 5, WitnessCount: 20}, func(f *fixture) {
		listed := f.waitUntilInSync(5, 15).Witnesses
		for _, witness := range f.Witnesses {
			if slices.ContainsFunc(listed[:8], func(status ringclient.WitnessStatus) bool { return status.Name == witness.Name }) {
				witness.Kill()
			}
		}
		require.Less(f.t, measureDuration(func() { f.waitUntilInSync(5, 12) }), 3*time.Second)

		for range 16 {
			added := f.AddWitness()
			added.IsAlwaysOn = true
			added.Start()
		}
		time.Sleep(2 * time.Second)
		for _, witness := range f.waitUntilInSync(5, 15).Witnesses {
			require.Contains(f.t, f.listWitnessNames()[20:], witness.Name)
		}
		f.incrementCounter()
		for _, victim := range f.selectVictims(3, true) {
			victim.Kill()
		}
		require.Equal(f.t, newVersion(1), f.readPointer(f.identity).Version)
	})
}

func TestInSyncSetFollowsTheMembership(t *testing.T) {
	runInSync(t, ringtest.Options{MemberCount: 3, WitnessCount: 3}, func(f *fixture) {
		added, removed := f.AddMember(), f.listFollowers()[0]
		added.Start()
		f.waitUntilInSync(4, 3)
		require.NoError(f.t, f.client.RemoveMember(f.newContext(), removed.Name))
		f.incrementCounter()
		f.waitUntilInSync(3, 3)
		for _, member := range f.Members {
			if member != added && member != removed {
				member.Kill()
			}
		}
		require.Equal(f.t, newVersion(2), f.readPointer(f.identity).Version)
		added.Kill()
		f.requireUnreadable(f.NewClient(nil))
	})
}

func TestCallsWaitThroughAnOutageUntilTheTimeout(t *testing.T) {
	options := withWitnesses
	options.OutageTimeout = 20 * time.Second
	runInSync(t, options, func(f *fixture) {
		last := f.incrementCounter()
		f.partition(clientAddress)
		time.AfterFunc(15*time.Second, f.Network.Heal)
		var callers sync.WaitGroup
		callers.Go(func() { assert.NoError(f.t, f.tryCommit(newSwap(id.NewIdentity(), 0, 1))) })
		callers.Go(func() {
			_, err := f.client.ReadAt(f.newContext(), last.Index, []id.Identity{f.identity})
			assert.NoError(f.t, err)
		})
		require.Equal(f.t, newVersion(2), f.readPointer(f.identity).Version)
		callers.Wait()

		time.Sleep(time.Second)
		f.partition(clientAddress)
		require.InDelta(f.t, options.OutageTimeout, measureDuration(func() { f.requireUnreadable(f.client) }), float64(time.Second))
		require.Zero(f.t, measureDuration(func() { f.requireUnreadable(f.client) }))
	})
}
