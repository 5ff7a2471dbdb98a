package ring_test

import (
	"bytes"
	"context"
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
	"github.com/pumalo/pumalo/internal/ring"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
	"github.com/pumalo/pumalo/internal/ring/ringtest"
	"github.com/pumalo/pumalo/internal/rpc"
)

func TestRingGrowsFromOneMemberAndReplacesIt(t *testing.T) {
	runWithRing(t, ringtest.Options{MemberCount: 1}, func(f *fixture) {
		f.incrementCounter()
		require.ErrorIs(f.t, f.client.RemoveMember(f.newContext(), "ring1"), errkind.NotPermitted)
		for range 4 {
			f.AddMember().Start()
		}
		for range 200 {
			require.Less(f.t, measureDuration(func() { f.incrementCounter() }), 300*time.Millisecond)
			time.Sleep(5 * time.Millisecond)
		}
		f.waitUntilHealthy(5)

		for voterCount := 4; voterCount >= 1; voterCount-- {
			leader := f.waitForLeader()
			require.NoError(f.t, f.client.RemoveMember(f.newContext(), leader.Name))
			require.ErrorIs(f.t, f.client.RemoveMember(f.newContext(), leader.Name), errkind.NotFound)
			f.incrementCounter()
			f.waitUntilHealthy(voterCount)
		}
		f.requireCounterAt(1, 1)
	})
}

func TestRemovalThatLeavesNoRunningMajorityIsRefused(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		followers := f.listFollowers()
		followers[0].Kill()
		require.ErrorIs(f.t, f.client.RemoveMember(f.newContext(), followers[1].Name), errkind.NotPermitted)
		require.NoError(f.t, f.client.RemoveMember(f.newContext(), followers[0].Name))

		followers[0].Start() // on its old disk it stays out
		time.Sleep(5 * time.Second)
		f.waitUntilHealthy(2)
		followers[0].Kill()
		followers[0].Disk = vfs.NewCrashableMem()
		followers[0].Start()
		f.waitUntilHealthy(3)
	})
}

func TestMemberThatIsRemovedWhileItFetchesTheStateStaysOut(t *testing.T) {
	for name, selectMember := range map[string]func(*fixture) *ringtest.Member{
		"new member": func(f *fixture) *ringtest.Member { return f.AddMember() },
		"wiped member": func(f *fixture) *ringtest.Member {
			wiped := f.listFollowers()[0]
			wiped.Kill()
			wiped.Disk = vfs.NewCrashableMem()
			return wiped
		},
	} {
		t.Run(name, func(t *testing.T) {
			var isDownloadFailing atomic.Bool
			failDownloads := func(_ *ringtest.Member, disk vfs.FS) vfs.FS {
				return errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if isDownloadFailing.Load() && operation.Kind == errorfs.OpCreate && strings.Contains(operation.Path, "incoming") {
						return syscall.ENOSPC
					}
					return nil
				}))
			}
			runWithRing(t, ringtest.Options{WrapFS: failDownloads}, func(f *fixture) {
				f.incrementCounter()
				removed := selectMember(f)
				isDownloadFailing.Store(true)
				removed.Start()
				time.Sleep(5 * time.Second)
				require.NoError(f.t, f.client.RemoveMember(f.newContext(), removed.Name))
				isDownloadFailing.Store(false)
				time.Sleep(10 * time.Second)
				f.waitUntilHealthy(len(f.Members) - 1)

				removed.Kill()
				removed.Start() // with an empty directory, which adds it again
				f.waitUntilHealthy(len(f.Members))
			})
		})
	}
}

func TestMemberMovesToANewAddress(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		f.incrementCounter()
		old, endpoint := f.listFollowers()[0], f.Network.NewEndpoint("new-address", rpc.RoleRing)
		defer endpoint.Close()
		config := old.NewConfig()
		config.Transport, config.FS, config.RuntimeFS = endpoint, vfs.NewMem(), vfs.NewMem()
		server, err := ring.Start(config)
		require.NoError(f.t, err)
		defer server.Close()
		time.Sleep(5 * time.Second)
		require.NotEqual(f.t, "new-address", f.waitUntilHealthy(3).Members[2].Address, "a running member is not displaced")

		old.Kill()
		require.Equal(f.t, "new-address", f.waitUntilHealthy(3).Members[2].Address)
	})
}

func TestMemberBehindTheTruncatedLogDownloadsTheState(t *testing.T) {
	runWithRing(t, ringtest.Options{Retention: 4 * time.Second}, func(f *fixture) { // pruning flushes the state
		followers := f.listFollowers()
		oldDisk := followers[0].Disk.CrashClone(vfs.CrashCloneCfg{})
		for range 4200 { // more than one segment
			f.incrementCounter()
		}
		time.Sleep(10 * time.Second)
		followers[0].Kill()
		followers[0].Disk = oldDisk
		followers[0].Start()
		f.waitUntilHealthy(3)
		require.NotZero(f.t, followers[0].Endpoint.GetTrafficByMethod()[ringpb.MethodReadCheckpoint.Name].ReceivedBytes)
		followers[1].Kill()
		f.incrementCounter()
	})
}

func TestBackupAndRestore(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		f.incrementCounter()
		f.incrementCounter()
		var backup bytes.Buffer
		_, err := f.client.Backup(f.newContext(), &backup)
		require.NoError(f.t, err)
		lost := f.mustCommit(newSwap(f.identity, 2, 99))
		altered := slices.Clone(backup.Bytes())
		altered[520] ^= 1

		for _, member := range f.Members {
			member.Kill()
			require.ErrorIs(f.t, ring.Restore(member.NewConfig(), bytes.NewReader(backup.Bytes())), errkind.Exists)
			require.ErrorIs(f.t, ring.Initialize(member.NewConfig()), errkind.Exists)
			member.Disk = vfs.NewCrashableMem()
			for _, damaged := range [][]byte{nil, backup.Bytes()[:600], backup.Bytes()[:backup.Len()-2048], altered} {
				require.ErrorIs(f.t, ring.Restore(member.NewConfig(), bytes.NewReader(damaged)), errkind.Corrupt)
			}
			require.NoError(f.t, ring.Restore(member.NewConfig(), bytes.NewReader(backup.Bytes())))
		}
		for _, member := range f.Members {
			member.Start()
		}
		require.Equal(f.t, newVersion(2), f.readPointer(f.identity).Version)
		f.requireCounterAt(1, 1)
		transaction := newSwap(f.identity, 2, 3)
		transaction.Epoch = f.client.GetEpoch()
		require.Greater(f.t, f.mustCommit(transaction).Index, lost.Index)
		require.NotZero(f.t, transaction.Epoch)
	})
}

func TestRecoveryFromOneMemberAfterAMajorityOfDisksIsLost(t *testing.T) {
	runWithRing(t, ringtest.Options{}, func(f *fixture) {
		f.incrementCounter()
		for _, member := range f.Members {
			member.Kill()
		}
		for _, member := range f.Members[1:] {
			member.Disk = vfs.NewCrashableMem()
			member.Start()
		}
		f.Members[0].Start()
		require.ErrorIs(f.t, f.tryCommit(newSwap(f.identity, 1, 99)), errkind.Unavailable)
		require.ErrorIs(f.t, ring.Recover(f.Members[0].NewConfig()), errkind.Unavailable, "the member is running")

		f.Members[0].Kill()
		require.NoError(f.t, ring.Recover(f.Members[0].NewConfig()))
		f.Members[0].Start()
		for _, member := range f.Members[1:] {
			member.Kill()
			member.Disk = vfs.NewCrashableMem()
			member.Start()
		}
		f.waitUntilHealthy(3)
		require.Equal(f.t, newVersion(1), f.readPointer(f.identity).Version)
	})
}

func TestConfirmationsContinueAfterTheLastFollowerIsRemoved(t *testing.T) {
	runWithRing(t, ringtest.Options{MemberCount: 2}, func(f *fixture) {
		leader, follower := f.waitForLeader(), f.listFollowers()[0]
		endpoint := f.Network.NewEndpoint("confirmer", rpc.RoleRing)
		defer endpoint.Close()
		ctx, cancel := context.WithCancel(f.t.Context())
		defer cancel()
		for range 8 {
			go func() {
				for ctx.Err() == nil {
					_ = endpoint.Call(ctx, leader.Name, ringpb.MethodConfirmLeadership, &ringpb.Empty{}, &ringpb.Header{})
				}
			}()
			time.Sleep(oneWayDelay / 2)
		}
		require.NoError(f.t, f.client.RemoveMember(f.newContext(), follower.Name))
		f.takeBackup()
	})
}
