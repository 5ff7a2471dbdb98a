package ring_test

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
)

var shutdownSeedCount = flag.Int("ring.shutdown-seeds", 12, "the number of seeds of TestAnyMajorityWorksAfterAnOrderlyShutdown")

// studio is a ring of five with three always-on peers and nine workstations.
type studio struct {
	*fixture
	alwaysOn []*ringtest.Witness
}

func runWithStudio(t *testing.T, test func(studio)) {
	runWithRing(t, ringtest.Options{MemberCount: 5, WitnessCount: 9}, func(f *fixture) {
		f.waitUntilInSync(5, 9)
		s := studio{fixture: f}
		for range 3 {
			added := f.AddWitness()
			added.IsAlwaysOn = true
			s.alwaysOn = append(s.alwaysOn, added)
		}
		s.startNodes()
		f.waitUntilInSync(5, 4)
		f.incrementCounter()
		time.Sleep(time.Second)
		test(s)
	})
}

// startNodes starts the always-on peers, and the members with the given indexes.
func (s studio) startNodes(memberIndexes ...int) {
	for _, peer := range s.alwaysOn {
		peer.Start()
	}
	for _, index := range memberIndexes {
		s.Members[index].Start()
	}
}

// rebootMembers stops every member in order, and clears its tmpfs.
func (s studio) rebootMembers() {
	for _, member := range s.Members {
		member.Stop()
		member.CutPower(vfs.CrashCloneCfg{})
	}
}

// stopInRandomOrder stops every node, with pauses that let the others react.
func (s studio) stopInRandomOrder(random *rand.Rand) {
	var stoppers []func()
	for _, member := range s.Members {
		stoppers = append(stoppers, member.Stop)
	}
	for _, peer := range s.Witnesses {
		stoppers = append(stoppers, peer.Stop)
	}
	for _, index := range random.Perm(len(stoppers)) {
		stoppers[index]()
		time.Sleep(time.Duration(random.IntN(3)*random.IntN(1500)) * time.Millisecond)
	}
}

func TestAnyMajorityWorksAfterAnOrderlyShutdown(t *testing.T) {
	for seed := range uint64(*shutdownSeedCount) {
		t.Run(fmt.Sprint("seed", seed), func(t *testing.T) {
			runWithStudio(t, func(s studio) {
				random := rand.New(rand.NewPCG(seed, 0))
				for range 4 {
					if s.stopInRandomOrder(random); random.IntN(3) > 0 {
						s.rebootMembers()
					}
					if random.IntN(3) == 0 { // A member that is started alone keeps its seal.
						s.startNodes(random.IntN(5))
						time.Sleep(5 * time.Second)
						s.rebootMembers()
					}
					s.startNodes(random.Perm(5)[:3+random.IntN(2)]...)
					time.Sleep(5 * time.Second)
					require.Equal(s.t, newVersion(s.counter), s.readPointer(s.identity).Version)
					s.incrementCounter()
				}
			})
		})
	}
}

func TestMajorityWorksAfterAShutdownThatBeginsWithTheAlwaysOnPeers(t *testing.T) {
	runWithStudio(t, func(s studio) {
		for _, peer := range s.alwaysOn {
			require.Less(s.t, measureDuration(peer.Stop), 500*time.Millisecond)
		}
		time.Sleep(time.Minute)
		s.rebootMembers()
		for _, peer := range s.Witnesses {
			peer.Kill()
		}
		s.startNodes(0, 1, 2)
		time.Sleep(5 * time.Second)
		s.incrementCounter()
	})
}

func TestFourMembersAndTwoAlwaysOnPeersWorkAfterAPowerCut(t *testing.T) {
	runWithStudio(t, func(s studio) {
		for _, peer := range s.Witnesses {
			peer.Kill()
		}
		for _, member := range s.Members {
			member.CutPower(vfs.CrashCloneCfg{})
		}
		s.alwaysOn = s.alwaysOn[1:]
		s.startNodes(0, 1, 2)
		time.Sleep(10 * time.Second)
		require.ErrorIs(s.t, s.tryCommit(newSwap(s.identity, 1, 99)), errkind.Unavailable)
		s.startNodes(3)
		time.Sleep(5 * time.Second)
		s.incrementCounter()
	})
}

// ring1 is copied while it is stopped, commits with ring2 and ring3, and returns with the copy to ring4 and ring5.
func TestSealedCopyOfADiskDoesNotOutvoteLaterCommits(t *testing.T) {
	for name, restart := range map[string]func(s studio){
		"with its mark": func(s studio) {
			s.Members[0].Start()
			s.Members[3].Stop()
			s.Members[4].Stop()
		},
		"with its seal": func(s studio) {
			s.rebootMembers()
			s.startNodes(0, 1, 2)
		},
		"by a poll, without the peers": func(s studio) {
			s.rebootMembers()
			for _, peer := range s.alwaysOn {
				s.separate([]string{"ring1"}, []string{peer.Name})
			}
			s.startNodes(0, 1, 2, 3)
			time.Sleep(10 * time.Second)
			s.Members[3].Stop()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithStudio(t, func(s studio) {
				victim := s.Members[0]
				victim.Stop()
				sealedCopy := victim.Disk.CrashClone(vfs.CrashCloneCfg{})
				restart(s)
				time.Sleep(5 * time.Second)
				s.incrementCounter()
				s.rebootMembers()
				s.Network.Heal()
				victim.Disk = sealedCopy
				s.startNodes(0, 3, 4)
				time.Sleep(10 * time.Second)
				require.ErrorIs(s.t, s.tryCommit(newSwap(s.identity, 1, 99)), errkind.Unavailable)
				require.Contains(s.t, s.waitForMemberState(victim, ringpb.StateVerifying).Problem, "no answer from [ring2 ring3]")

				s.startNodes(1)
				time.Sleep(5 * time.Second)
				s.incrementCounter()
			})
		})
	}
}

func TestSealDoesNotCoverALogThatLostItsEnd(t *testing.T) {
	runWithStudio(t, func(s studio) {
		victim := s.Members[0]
		oldDisk := victim.Disk.CrashClone(vfs.CrashCloneCfg{})
		s.Members[3].Stop()
		s.Members[4].Stop()
		time.Sleep(2 * time.Second)
		s.incrementCounter()
		s.rebootMembers()
		sealPath := ringtest.DataDirectory + "/seal"
		require.NoError(s.t, vfs.CopyAcrossFS(victim.Disk, sealPath, oldDisk, sealPath))
		victim.Disk = oldDisk
		s.startNodes(0, 3, 4)
		time.Sleep(10 * time.Second)
		require.ErrorIs(s.t, s.tryCommit(newSwap(s.identity, 1, 99)), errkind.Unavailable)
	})
}

func TestMajorityIncludesAMemberThatRecoveredFromADamagedLog(t *testing.T) {
	runWithStudio(t, func(s studio) {
		victim := s.Members[0]
		for range 5 { // Each restart creates a segment.
			victim.Stop()
			victim.Start()
			s.waitUntilHealthy(5)
		}
		victim.Kill()
		logDirectory := ringtest.DataDirectory + "/log/"
		segmentNames, err := victim.Disk.List(logDirectory)
		require.NoError(s.t, err)
		slices.Sort(segmentNames)
		for _, name := range segmentNames[:len(segmentNames)-1] { // as a truncation does
			require.NoError(s.t, victim.Disk.Remove(logDirectory+name))
		}
		corruptFiles(s.t, victim.Disk, "log", ".log", 20)
		victim.Start()
		s.waitUntilHealthy(5)
		s.incrementCounter()
		time.Sleep(5 * time.Second)

		s.rebootMembers()
		s.startNodes(0, 1, 2)
		time.Sleep(5 * time.Second)
		require.Equal(s.t, newVersion(s.counter), s.readPointer(s.identity).Version)
		s.incrementCounter()
	})
}

func TestSealedMembersRestartWithoutAnyPeer(t *testing.T) {
	runWithStudio(t, func(s studio) {
		s.rebootMembers()
		for _, peer := range s.Witnesses {
			peer.Kill()
		}
		s.alwaysOn = nil
		s.startNodes(0, 1, 2, 3, 4)
		s.incrementCounter()
	})
}
