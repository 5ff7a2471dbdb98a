package ring_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/ring"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
)

func (f *fixture) takeBackup() []byte {
	var backup bytes.Buffer
	_, err := f.client.Backup(f.newContext(), &backup)
	require.NoError(f.t, err)
	return backup.Bytes()
}

// restoreAlone empties the disk of member, which is stopped, and makes it the only member of a restored ring.
func (f *fixture) restoreAlone(member *ringtest.Member, backup []byte) error {
	endpoint := f.Network.NewEndpoint("restore", rpc.RoleRing)
	defer endpoint.Close()
	member.Disk = vfs.NewCrashableMem()
	config := member.NewConfig()
	config.InitialMembers, config.Transport = []ring.Member{{Name: member.Name, Address: member.Name}}, endpoint
	return ring.Restore(config, bytes.NewReader(backup))
}

func (f *fixture) commitInCurrentEpoch(expected, next uint64) pointer.Commit {
	require.Equal(f.t, newVersion(expected), f.readPointer(f.identity).Version)
	transaction := newSwap(f.identity, expected, next)
	transaction.Epoch = f.client.GetEpoch()
	return f.mustCommit(transaction)
}

func TestRestoredRingRefusesTheIndexesAndTimesOfLostCommits(t *testing.T) {
	runWithRing(t, ringtest.Options{MemberCount: 1}, func(f *fixture) {
		kept, keptTime := f.incrementCounter(), time.Now()
		var backups [][]byte
		var lostCommits []pointer.Commit
		// Backup 1 is of the first restored ring.
		for restoreCount, backupIndex := range []int{0, 1, 1, 0, 1} {
			backups = append(backups, f.takeBackup())
			backup := backups[backupIndex]
			time.Sleep(time.Second)
			lost := f.commitInCurrentEpoch(1, 10+uint64(restoreCount))
			for _, earlier := range lostCommits {
				require.Greater(f.t, lost.Index, earlier.Index)
			}
			lostCommits = append(lostCommits, lost)
			time.Sleep(time.Second)
			f.Members[0].Kill()
			require.NoError(f.t, f.restoreAlone(f.Members[0], backup))
			f.Members[0].Start()
			f.readPointer(f.identity)
			for _, commit := range lostCommits {
				_, err := f.client.ReadAt(f.newContext(), commit.Index, []id.Identity{f.identity})
				require.ErrorContains(f.t, err, "was lost")
				_, err = f.client.ResolveTime(f.newContext(), commit.Time)
				require.ErrorContains(f.t, err, "was lost")
			}
			index, err := f.client.ResolveTime(f.newContext(), keptTime)
			require.NoError(f.t, err)
			require.Equal(f.t, kept.Index, index)
		}
	})
}

func TestOldMembersStopBesideARestoredRing(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		f.incrementCounter()
		backup := f.takeBackup()
		f.incrementCounter()
		restored, others := f.Members[0], f.Members[1:]
		restored.Kill()
		require.ErrorIs(f.t, f.restoreAlone(restored, backup), errkind.NotPermitted, "the others are running")
		for _, member := range others {
			member.Kill()
		}
		require.NoError(f.t, f.restoreAlone(restored, backup))
		for _, member := range f.Members {
			member.Start()
		}
		time.Sleep(2 * time.Second)
		restored.Kill()
		for range 2 {
			require.ErrorIs(f.t, f.tryCommit(newSwap(id.NewIdentity(), 0, 1)), errkind.Unavailable)
			status, _ := f.NewClient(nil).GetStatus(f.t.Context())
			require.Contains(f.t, status.Members[1].Problem, "met another ring")
			for _, member := range others {
				member.Kill()
				member.Start()
			}
		}

		for _, member := range others {
			member.Kill()
		}
		require.NoError(f.t, ring.Recover(others[0].NewConfig()))
		others[0].Start()
		f.client = f.NewClient(nil)
		require.Equal(f.t, newVersion(2), f.readPointer(f.identity).Version)
	})
}

func TestClientThatKnewTheOldRingDoesNotUseTheRestoredOne(t *testing.T) {
	runWithRing(t, ringtest.Options{MemberCount: 1}, func(f *fixture) {
		commit, backup := f.incrementCounter(), f.takeBackup()
		var reportCount atomic.Int32
		var clients []*ringclient.Client
		for _, name := range []string{"current-reader", "past-reader"} {
			endpoint := f.Network.NewEndpoint(name, rpc.RolePeer)
			defer endpoint.Close()
			client := ringclient.New(ringclient.Config{Transport: endpoint, Addresses: f.GetAddresses(), OnRingReplaced: func() { reportCount.Add(1) }})
			defer client.Close()
			require.NoError(f.t, client.CheckMajority(f.newContext()))
			clients = append(clients, client)
		}
		f.Members[0].Kill()
		require.NoError(f.t, f.restoreAlone(f.Members[0], backup))
		f.Members[0].Start()
		_, _, err := clients[0].Read(f.newContext(), []id.Identity{f.identity})
		require.ErrorIs(f.t, err, errkind.Unavailable)
		require.NotZero(f.t, reportCount.Swap(0))
		_, err = clients[1].ReadAt(f.newContext(), commit.Index, []id.Identity{f.identity})
		require.ErrorIs(f.t, err, errkind.Unavailable)
		require.NotZero(f.t, reportCount.Load())
	})
}

func TestBackupOfADamagedStateFailsOrIsRestorable(t *testing.T) {
	for _, pattern := range []string{".sst", "OPTIONS", "MANIFEST"} {
		for percent := 1; percent < 100; percent += 14 {
			t.Run(fmt.Sprint(pattern, percent), func(t *testing.T) {
				runWithRing(t, ringtest.Options{MemberCount: 1}, func(f *fixture) { f.checkBackupAfterDamage(pattern, percent) })
			})
		}
	}
}

// checkBackupAfterDamage flips one bit, at percent of the size, in each file of the state whose name contains pattern.
func (f *fixture) checkBackupAfterDamage(pattern string, percent int) {
	for range 50 {
		f.incrementCounter()
	}
	f.takeBackup()
	member := f.Members[0]
	names, err := member.Disk.List(ringtest.DataDirectory + "/state")
	require.NoError(f.t, err)
	for _, name := range names {
		if data, _ := member.Disk.UnsafeGetFileDataBuffer(ringtest.DataDirectory + "/state/" + name); strings.Contains(name, pattern) && len(data) > 0 {
			data[len(data)*percent/100] ^= 1
		}
	}
	var backup bytes.Buffer
	if _, err := f.client.Backup(f.newContext(), &backup); err == nil {
		config := member.NewConfig()
		config.FS, config.RuntimeFS = vfs.NewMem(), vfs.NewMem()
		require.NoError(f.t, ring.Restore(config, &backup))
	}
	f.incrementCounter() // The only member keeps its state.
}

func TestRecoveryKeepsLaterCommitsAfterADamagedSegmentHeader(t *testing.T) {
	runWithRing(t, ringtest.Options{MemberCount: 1}, func(f *fixture) {
		member := f.Members[0]
		for range 8 {
			f.incrementCounter()
			member.Kill()
			member.Start()
		}
		f.takeBackup()
		time.Sleep(3 * time.Second) // truncates the log
		member.Kill()
		names, err := member.Disk.List(ringtest.DataDirectory + "/log")
		require.NoError(f.t, err)
		require.Len(f.t, names, 1)
		data, err := member.Disk.UnsafeGetFileDataBuffer(ringtest.DataDirectory + "/log/" + names[0])
		require.NoError(f.t, err)
		data[20] ^= 1
		require.NoError(f.t, ring.Recover(member.NewConfig()))
		member.Start()
		f.commitInCurrentEpoch(8, 9)
		member.Kill()
		member.Start()
		f.commitInCurrentEpoch(9, 10)
	})
}

// It runs on the real clock, because Pebble repeats a failed flush without a delay.
func TestBootstrapFailsOnAFullDisk(t *testing.T) {
	t.Parallel()
	cluster := ringtest.Start(t, ringtest.Options{MemberCount: 1})
	var backup bytes.Buffer
	_, err := cluster.NewClient(nil).Backup(t.Context(), &backup)
	require.NoError(t, err)
	for _, bootstrap := range []func(ring.Config) error{ring.Initialize, func(config ring.Config) error { return ring.Restore(config, &backup) }} {
		config, isPebbleOpen := cluster.Members[0].NewConfig(), atomic.Bool{}
		config.RuntimeFS, config.FS = vfs.NewMem(), errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpLock && strings.Contains(operation.Path, "incoming") {
				isPebbleOpen.Store(true)
			} else if operation.Kind == errorfs.OpCreate && strings.HasSuffix(operation.Path, ".sst") && isPebbleOpen.Load() {
				return syscall.ENOSPC
			}
			return nil
		}))
		require.ErrorIs(t, bootstrap(config), syscall.ENOSPC)
	}
}

func TestRecoveryRefusesAMemberThatHasLostItsLog(t *testing.T) {
	runWithRing(t, fiveMembers, func(f *fixture) {
		f.incrementCounter()
		time.Sleep(time.Second)
		leader, followers := f.waitForLeader(), f.listFollowers()
		behind, ahead := followers[0], followers[1]
		behind.CutPower(vfs.CrashCloneCfg{})
		f.incrementCounter() // ahead does not learn that this is committed
		for _, member := range f.Members {
			member.CutPower(vfs.CrashCloneCfg{})
		}
		leader.Disk, followers[2].Disk, followers[3].Disk = vfs.NewCrashableMem(), vfs.NewCrashableMem(), vfs.NewCrashableMem()
		for _, member := range f.Members {
			member.Start()
		}
		status := f.waitForStatus("every member has a state", func(status ringclient.Status) bool {
			return !slices.ContainsFunc(status.Members, func(member ringclient.MemberStatus) bool { return member.State != ringpb.StateVerifying })
		})
		require.Equal(f.t, ahead.Name, status.NewestLogMember)
		for _, member := range f.Members {
			member.Kill()
		}
		require.ErrorIs(f.t, ring.Recover(leader.NewConfig()), ring.ErrIncompleteLog)
		config := leader.NewConfig()
		config.AcceptsIncompleteLog = true
		require.NoError(f.t, ring.Recover(config))
		require.NoError(f.t, ring.Recover(ahead.NewConfig()))
		ahead.Start()
		require.Equal(f.t, newVersion(2), f.readPointer(f.identity).Version)
	})
}

func TestRestoredMemberDoesNotServeBesideARunningRing(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		f.incrementCounter()
		backup, restored := f.takeBackup(), f.listFollowers()[0]
		restored.Kill()
		f.separate([]string{"restore"}, f.GetAddresses())
		require.NoError(f.t, f.restoreAlone(restored, backup))
		restored.Start()
		require.Contains(f.t, f.waitForMemberState(restored, ringpb.StateStarting).Problem, "met another ring")
		time.Sleep(5 * time.Second)
		f.incrementCounter()
	})
}

// restoreBesideLaterCommits restores a follower without starting it, commits on the old ring, and kills all members.
func restoreBesideLaterCommits(f *fixture) (restored *ringtest.Member, oldMembers []*ringtest.Member) {
	f.incrementCounter()
	backup, restored := f.takeBackup(), f.listFollowers()[0]
	restored.Kill()
	f.separate([]string{"restore"}, f.GetAddresses())
	require.NoError(f.t, f.restoreAlone(restored, backup))
	for range 3 { // A member stores that an entry is committed only with a later entry.
		time.Sleep(time.Second)
		f.incrementCounter()
	}
	time.Sleep(time.Second)
	for _, member := range f.Members {
		if member != restored {
			member.Kill()
			oldMembers = append(oldMembers, member)
		}
	}
	return restored, oldMembers
}

func TestUnusedRestoreYieldsToLaterCommitsWithoutALeader(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		restored, oldMembers := restoreBesideLaterCommits(f)
		oldMembers[0].Start()
		time.Sleep(time.Second)
		restored.Start()
		time.Sleep(5 * time.Second)
		oldMembers[1].Start()
		time.Sleep(5 * time.Second)
		f.client = f.NewClient(nil)
		f.commitInCurrentEpoch(4, 5)
	})
}

func TestRestoreLeavesAUsersSnapshotWithTheBackupsName(t *testing.T) {
	runWithRing(t, ringtest.Options{MemberCount: 1}, func(f *fixture) {
		pinned := f.incrementCounter().Index
		f.mustCommit(&pointer.Transaction{RecordWrites: []pointer.RecordWrite{{Key: pointer.BackupSnapshotKey, Value: []byte("{}"), PinnedIndex: pinned}}})
		backup := f.takeBackup()
		f.Members[0].Kill()
		require.NoError(f.t, f.restoreAlone(f.Members[0], backup))
		f.Members[0].Start()
		records, err := f.client.ReadRecords(f.newContext(), []string{pointer.BackupSnapshotKey})
		require.NoError(f.t, err)
		require.Equal(f.t, pinned, records[0].PinnedIndex)
	})
}

func TestRestoredRingWithSavesOutlastsOldMembersThatStartFirst(t *testing.T) {
	for _, isFlushed := range []bool{false, true} {
		t.Run(fmt.Sprint("flushed ", isFlushed), func(t *testing.T) {
			runWithRing(t, ringtest.Options{}, func(f *fixture) {
				f.incrementCounter()
				backup, restored := f.takeBackup(), f.Members[0]
				for _, member := range f.Members {
					member.Kill()
				}
				require.NoError(f.t, f.restoreAlone(restored, backup))
				restored.Start()
				if f.commitInCurrentEpoch(1, 2); isFlushed {
					f.takeBackup()
				}
				restored.Kill()
				for _, member := range f.Members[1:] {
					member.Start()
				}
				time.Sleep(5 * time.Second)
				restored.Start()
				time.Sleep(5 * time.Second)
				f.client = f.NewClient(nil)
				f.commitInCurrentEpoch(2, 3)
			})
		})
	}
}

func TestEachRestoreSkipsTheEpochsOfEveryEarlierRing(t *testing.T) {
	runWithRing(t, ringtest.Options{MemberCount: 1}, func(f *fixture) {
		f.Members[0].ClockOffset.Store(int64(time.Until(time.Date(2027, time.January, 1, 0, 0, 0, 0, time.UTC))))
		f.incrementCounter()
		var backups [][]byte
		// Backup 1 is of the first restored ring.
		for _, backupIndex := range []int{0, 0, 1, 1, 0} {
			backups = append(backups, f.takeBackup())
			for range 4 {
				_, err := f.client.AdvanceEpoch(f.newContext(), f.client.GetEpoch())
				require.NoError(f.t, err)
				time.Sleep(time.Second)
			}
			lostEpoch := f.client.GetEpoch()
			f.Members[0].Kill()
			require.NoError(f.t, f.restoreAlone(f.Members[0], backups[backupIndex]))
			f.Members[0].Start()
			f.client = f.NewClient(nil)
			f.readPointer(f.identity)
			require.Greater(f.t, f.client.GetEpoch(), lostEpoch)
		}
	})
}
