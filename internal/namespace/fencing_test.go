package namespace_test

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
)

// newLockedCredentials returns root's credentials with the session of a new lock.
func newLockedCredentials(t *testing.T, peer *namespace.Namespace) *namespace.Credentials {
	session, err := peer.Locks.TryLock(t.Context(), id.NewIdentity(), filelock.Lock{Type: filelock.Exclusive})
	require.NoError(t, err)
	return &namespace.Credentials{User: "root", LockSession: session}
}

// expireSession removes the session's record without telling its peer.
func expireSession(t *testing.T, peer *namespace.Namespace, credentials *namespace.Credentials) {
	name, _ := credentials.LockSession.GetReference()
	write := pointer.RecordWrite{Action: pointer.DeleteRecord, Key: "lock-session/" + name, ExpectedRevision: pointer.AnyRevision}
	_, err := peer.Tree.Ring.Commit(t.Context(), &pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}})
	require.NoError(t, err)
}

func TestEveryChangeIsConditionalOnTheLockSession(t *testing.T) {
	runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
		ctx, peer := t.Context(), cluster.Namespaces[0]
		file := createNode(t, peer, "file", newFile)
		createNode(t, peer, "directory", newDirectory)
		getError := func(_ any, err error) error { return err }
		changes := []func(*namespace.Credentials) error{
			func(c *namespace.Credentials) error {
				return getError(peer.Save(ctx, c, namespace.SaveRequest{Replaces: file}))
			},
			func(c *namespace.Credentials) error {
				return getError(peer.EditAttributes(ctx, c, file.Identity, namespace.Attributes{Mode: new(uint32(0o600))}.Apply))
			},
			func(c *namespace.Credentials) error {
				return getError(peer.Create(ctx, c, newRootEntry("new"), newFile))
			},
			func(c *namespace.Credentials) error {
				return getError(peer.Link(ctx, c, newRootEntry("link"), file.Identity))
			},
			func(c *namespace.Credentials) error {
				return getError(peer.Rename(ctx, c, newRootEntry("new"), newRootEntry("file"), namespace.RenameReplace))
			},
			func(c *namespace.Credentials) error { return getError(peer.Unlink(ctx, c, newRootEntry("link"))) },
			func(c *namespace.Credentials) error {
				return getError(peer.RemoveDirectory(ctx, c, newRootEntry("directory")))
			},
		}
		for index, change := range changes {
			expired := newLockedCredentials(t, peer)
			expireSession(t, peer, expired)
			before, _, err := peer.Tree.Ring.Read(ctx, []id.Identity{id.RootIdentity, file.Identity})
			require.NoError(t, err)
			require.ErrorIs(t, change(expired), filelock.ErrSessionLost, "change %d", index)
			require.True(t, expired.LockSession.IsLost())
			after, _, err := peer.Tree.Ring.Read(ctx, []id.Identity{id.RootIdentity, file.Identity})
			require.NoError(t, err)
			require.Equal(t, before, after, "change %d", index)
			require.NoError(t, change(newLockedCredentials(t, peer)), "change %d", index)
		}
	})
}

// delayingRing holds each transaction that changes a pointer until it receives from resume. Its caller may give up before.
type delayingRing struct {
	pointer.Ring
	resume chan struct{}
}

func (r delayingRing) Commit(ctx context.Context, transaction *pointer.Transaction) (commit pointer.Commit, err error) {
	if len(transaction.Swaps) == 0 {
		return r.Ring.Commit(ctx, transaction)
	}
	done, delayed := make(chan struct{}), *transaction
	delayed.UnsyncedBlocks = nil
	var delayedCommit pointer.Commit
	var delayedErr error
	go func() {
		defer close(done)
		<-r.resume
		delayedCommit, delayedErr = r.Ring.Commit(context.WithoutCancel(ctx), &delayed)
	}()
	select {
	case <-done:
		return delayedCommit, delayedErr
	case <-ctx.Done():
		return commit, errkind.OutcomeUnknown.Errorf("the transaction is delayed: %w", ctx.Err())
	}
}

func TestChangeWithAnUnknownOutcomeDoesNotCommitAfterItsUnlock(t *testing.T) {
	for name, isQueued := range map[string]bool{"in flight": false, "behind another batch": true} {
		t.Run(name, func(t *testing.T) {
			runOnCluster(t, 3, func(t *testing.T, cluster *namespacetest.Cluster) {
				peer, lockFile, lock := cluster.Namespaces[0], id.NewIdentity(), filelock.Lock{Type: filelock.Exclusive}
				createNode(t, peer, "first", newFile)
				session, err := peer.Locks.TryLock(t.Context(), lockFile, lock)
				require.NoError(t, err)
				ring := delayingRing{peer.Tree.Ring, make(chan struct{})}
				peer.Tree.Ring = ring
				if isQueued { // Only the third operation waits in a batch that runs in the background.
					for _, name := range []string{"second", "third"} {
						go func() {
							_, err := peer.Create(t.Context(), superuser, newRootEntry(name), newFile)
							assert.NoError(t, err)
						}()
						time.Sleep(100 * time.Millisecond)
					}
					time.AfterFunc(10*time.Millisecond, func() { ring.resume <- struct{}{} })
				}
				ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
				defer cancel()
				_, err = peer.Create(ctx, &namespace.Credentials{User: "root", LockSession: session}, newRootEntry("late"), newFile)
				require.ErrorIs(t, err, errkind.OutcomeUnknown)
				require.NoError(t, peer.Locks.Unlock(t.Context(), lockFile, lock))
				close(ring.resume)
				time.Sleep(time.Second)
				require.False(t, resolveNode(t, cluster.Namespaces[1], "late").Exists())
			})
		})
	}
}

// Every peer creates files with and without a lock, through renewals, while the sessions of half of them expire.
func TestFencedOperationsFailAloneInBatches(t *testing.T) {
	runOnCluster(t, 6, func(t *testing.T, cluster *namespacetest.Cluster) {
		directory := createNode(t, cluster.Namespaces[0], "frames", newDirectory)
		var locked []*namespace.Credentials
		for _, peer := range cluster.Namespaces {
			locked = append(locked, newLockedCredentials(t, peer))
		}
		time.Sleep(3800 * time.Millisecond) // The first renewals fall within the run.
		ctx, cancel := context.WithTimeout(t.Context(), 600*time.Millisecond)
		defer cancel()

		var writers sync.WaitGroup
		var isCreated sync.Map
		for peerIndex, peer := range cluster.Namespaces {
			var isExpiring atomic.Bool
			for writerIndex, credentials := range []*namespace.Credentials{superuser, locked[peerIndex], locked[peerIndex]} {
				writers.Go(func() {
					var err error
					for index := 0; ctx.Err() == nil && err == nil; index++ {
						name := fmt.Sprint(peerIndex, ".", writerIndex, ".", index)
						_, err = peer.Create(t.Context(), credentials, namespace.Entry{Directory: directory.Identity, Name: name}, newFile)
						isCreated.Store(name, err == nil)
					}
					if isExpiring.Load() && credentials != superuser {
						assert.ErrorIs(t, err, filelock.ErrSessionLost)
						assert.True(t, credentials.LockSession.IsLost())
					} else {
						assert.NoError(t, err)
					}
				})
			}
			writers.Go(func() {
				time.Sleep(400 * time.Millisecond)
				if peerIndex%2 == 0 || peer.Tree.Ring.GetOwner(directory.Identity) == peer.Transport.Address() {
					isExpiring.Store(true)
					expireSession(t, peer, locked[peerIndex])
				}
			})
		}
		writers.Wait()
		for name, expected := range isCreated.Range {
			require.Equal(t, expected, resolveNode(t, cluster.Namespaces[0], fmt.Sprint("frames/", name)).Exists(), name)
		}
		forwardedCount := uint64(0)
		for _, peer := range cluster.Peers {
			forwardedCount += peer.Endpoint.GetTrafficByMethod()["namespace.ApplyFencedOperation"].SentMessages
		}
		require.NotZero(t, forwardedCount)
	})
}
