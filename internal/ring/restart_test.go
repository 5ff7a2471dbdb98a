package ring_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
)

var fiveMembers = ringtest.Options{MemberCount: 5}

func (f *fixture) waitForMemberState(member *ringtest.Member, state string) ringclient.MemberStatus {
	f.t.Helper()
	hasState := func(status ringclient.MemberStatus) bool { return status.Name == member.Name && status.State == state }
	status := f.waitForStatus(member.Name+" is "+state, func(status ringclient.Status) bool { return slices.ContainsFunc(status.Members, hasState) })
	return status.Members[slices.IndexFunc(status.Members, hasState)]
}

// corruptFiles inverts the byte at offset in each file of a subdirectory whose name has suffix.
func corruptFiles(t *testing.T, disk *vfs.MemFS, subdirectory, suffix string, offset int) {
	directory := disk.PathJoin(ringtest.DataDirectory, subdirectory)
	names, _ := disk.List(directory)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			data, err := disk.UnsafeGetFileDataBuffer(disk.PathJoin(directory, name))
			require.NoError(t, err)
			if offset < len(data) {
				data[offset] ^= 0xff
			}
		}
	}
}

func TestPowerLossOnEveryMember(t *testing.T) {
	for name, restartCount := range map[string]int{"all restart": 5, "four restart": 4} {
		t.Run(name, func(t *testing.T) {
			runWithRing(t, fiveMembers, func(f *fixture) {
				for range 3 {
					f.incrementCounter()
					for _, member := range f.Members {
						member.CutPower(vfs.CrashCloneCfg{})
					}
					for _, member := range f.Members[:restartCount] {
						member.Start()
					}
				}
				f.incrementCounter()
			})
		})
	}
}

func TestThreeKilledAndOneRestarted(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		f.incrementCounter()
		for _, member := range f.Members[:3] {
			member.Kill()
		}
		require.ErrorIs(f.t, f.tryCommit(newSwap(f.identity, 1, 99)), errkind.Unavailable)
		f.Members[1].Start()
		time.Sleep(time.Second)
		f.incrementCounter()
	})
}

func TestRebootedMemberWithoutProofNeedsTheOperator(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		f.incrementCounter()
		for _, member := range f.Members[:3] {
			member.CutPower(vfs.CrashCloneCfg{})
		}
		f.Members[0].Start()
		require.ErrorIs(f.t, f.tryCommit(newSwap(f.identity, 1, 99)), errkind.Unavailable)
		require.Contains(f.t, f.waitForMemberState(f.Members[0], ringpb.StateVerifying).Problem, "pumalo ring trust ring1")
		require.NoError(f.t, f.client.TrustDisk(f.newContext(), "ring1"))
		time.Sleep(time.Second)
		f.incrementCounter()
	})
}

// The last commit is on exactly three members. Two of them stop, and the third forgets it.
func TestMemberThatLostACommitDoesNotOutvoteIt(t *testing.T) {
	for name, damage := range map[string]func(member *ringtest.Member, oldDisk *vfs.MemFS){
		"rolled back": func(member *ringtest.Member, oldDisk *vfs.MemFS) { member.Disk = oldDisk },
		"rolled back and rebooted": func(member *ringtest.Member, oldDisk *vfs.MemFS) {
			member.Disk, member.RuntimeDisk = oldDisk, vfs.NewMem()
		},
		"wiped": func(member *ringtest.Member, _ *vfs.MemFS) { member.Disk = vfs.NewCrashableMem() },
	} {
		t.Run(name, func(t *testing.T) {
			runWithRing(t, fiveMembers, func(f *fixture) {
				f.incrementCounter()
				leader, followers := f.waitForLeader(), f.listFollowers()
				victim, witness := followers[0], followers[1]
				oldDisk := victim.Disk.CrashClone(vfs.CrashCloneCfg{})
				f.partition(followers[2].Name, followers[3].Name)
				f.incrementCounter()
				for _, member := range []*ringtest.Member{leader, witness, victim} {
					member.Kill()
				}
				damage(victim, oldDisk)
				f.Network.Heal()
				victim.Start()
				require.ErrorIs(f.t, f.tryCommit(newSwap(f.identity, 1, 99)), errkind.Unavailable)

				witness.Start()
				time.Sleep(5 * time.Second)
				f.incrementCounter()
				leader.Start()
				f.waitUntilHealthy(5)
			})
		})
	}
}

func TestDamagedMemberRecoversUnderALiveLeader(t *testing.T) {
	damages := map[string]func(f *fixture, member *ringtest.Member, oldDisk *vfs.MemFS){
		"none":        func(*fixture, *ringtest.Member, *vfs.MemFS) {},
		"rolled back": func(_ *fixture, member *ringtest.Member, oldDisk *vfs.MemFS) { member.Disk = oldDisk },
		"wiped":       func(_ *fixture, member *ringtest.Member, _ *vfs.MemFS) { member.Disk = vfs.NewCrashableMem() },
		"log header": func(f *fixture, member *ringtest.Member, _ *vfs.MemFS) {
			corruptFiles(f.t, member.Disk, "log", ".log", 20)
		},
		"log entry": func(f *fixture, member *ringtest.Member, _ *vfs.MemFS) {
			corruptFiles(f.t, member.Disk, "log", ".log", 1500)
		},
		"database file": func(f *fixture, member *ringtest.Member, _ *vfs.MemFS) {
			corruptFiles(f.t, member.Disk, "state", ".sst", 20)
		},
	}
	for name, damage := range damages {
		for suffix, isRebooted := range map[string]bool{"restarted": false, "rebooted": true} {
			t.Run(name+", "+suffix, func(t *testing.T) {
				runWithRing(t, fiveMembers, func(f *fixture) {
					f.incrementCounter()
					followers := f.listFollowers()
					victim := followers[0]
					oldDisk := victim.Disk.CrashClone(vfs.CrashCloneCfg{})
					for range 20 {
						f.incrementCounter()
					}
					victim.Kill()
					if isRebooted {
						victim.RuntimeDisk = vfs.NewMem()
					}
					damage(f, victim, oldDisk)
					victim.Start()
					for range 100 {
						require.Less(f.t, measureDuration(func() { f.incrementCounter() }), 100*time.Millisecond)
						time.Sleep(10 * time.Millisecond)
					}
					f.waitUntilHealthy(5)

					followers[1].Kill()
					followers[2].Kill()
					f.incrementCounter() // needs the victim
				})
			})
		}
	}
}

func TestFloorFromLostUncommittedEntriesDoesNotBlockElections(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		f.incrementCounter()
		leader, followers := f.waitForLeader(), f.listFollowers()
		oldDisk := leader.Disk.CrashClone(vfs.CrashCloneCfg{})
		for _, member := range followers {
			member.CutPower(vfs.CrashCloneCfg{})
		}
		time.Sleep(time.Second) // the leader appends ticks
		leader.Kill()
		leader.Disk = oldDisk
		leader.Start()
		for _, member := range followers {
			member.Start()
		}
		f.incrementCounter()
		f.waitUntilHealthy(5)
	})
}

func TestPowerLossJustAfterARemoval(t *testing.T) {
	runWithRing(t, ringtest.Options{MemberCount: 6}, func(f *fixture) {
		f.incrementCounter()
		require.NoError(f.t, f.client.RemoveMember(f.newContext(), "ring6"))
		for _, member := range f.Members {
			member.CutPower(vfs.CrashCloneCfg{})
		}
		for _, member := range f.Members[:5] {
			member.Start()
		}
		f.incrementCounter()
	})
}
