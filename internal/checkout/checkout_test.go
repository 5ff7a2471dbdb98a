package checkout_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/checkout"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/simnet"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

var (
	users        = []*namespace.Credentials{{UID: 1, User: "ana"}, {UID: 2, User: "ben"}}
	newFile      = namespace.NewNode{Kind: version.KindFile, Mode: 0o666}
	newDirectory = namespace.NewNode{Kind: version.KindDirectory, Mode: 0o777}
)

// runOnCluster gives test three peers on a fake clock, and the directory /top.
func runOnCluster(t *testing.T, test func(*testing.T, []*namespace.Namespace)) {
	runAtFormatLevel(t, nil, test)
}

func runAtFormatLevel(t *testing.T, formatLevel *atomic.Int32, test func(*testing.T, []*namespace.Namespace)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := namespacetest.Start(t, namespacetest.Options{PeerCount: 3, FormatLevel: formatLevel})
		cluster.Network.SetConditions(simnet.Conditions{MinimumDelay: 100 * time.Microsecond, MaximumDelay: time.Millisecond})
		_, err := cluster.Namespaces[0].Create(t.Context(), users[0], namespace.Entry{Directory: id.RootIdentity, Name: "top"}, newDirectory)
		require.NoError(t, err)
		test(t, cluster.Namespaces)
	})
}

// locate returns a zero location if a parent is missing.
func locate(peer *namespace.Namespace, treePath string) (namespace.Entry, tree.Node) {
	location, _ := peer.Resolve(context.Background(), users[0], treePath, false)
	return namespace.Entry{Directory: location.Parent.Identity, Name: location.Name}, location.Node
}

func saveFile(ctx context.Context, peer *namespace.Namespace, user *namespace.Credentials, file tree.Node) (tree.Node, error) {
	return peer.Save(ctx, user, namespace.SaveRequest{Replaces: file, Content: version.NewInlineContent([]byte(id.NewIdentity().String()))})
}

// No save by another user may have a later commit index than the checkout.
func TestSaveThatRacesACheckoutCommitsBeforeItOrNever(t *testing.T) {
	runOnCluster(t, func(t *testing.T, peers []*namespace.Namespace) {
		random := rand.New(rand.NewPCG(1, 2))
		for round := range 100 {
			treePath := fmt.Sprint("/top/", round)
			entry, _ := locate(peers[0], treePath)
			file, err := peers[1].Create(t.Context(), users[1], entry, newFile)
			require.NoError(t, err)
			var saver sync.WaitGroup
			var saveErr error
			saver.Go(func() {
				for saved := file; saveErr == nil && file.Root.Sequence < 1000; saved, saveErr = saveFile(t.Context(), peers[1], users[1], file) {
					file = saved
				}
			})
			time.Sleep(time.Duration(random.Int64N(int64(10 * time.Millisecond))))
			_, err = checkout.New(peers[0]).CheckOut(t.Context(), users[0], []string{treePath}, "")
			require.NoError(t, err)
			saver.Wait()
			require.ErrorIs(t, saveErr, errkind.CheckedOut)
			records, err := peers[0].Tree.Ring.ReadRecords(t.Context(), []string{"policy/checkout" + treePath})
			require.NoError(t, err)
			require.Less(t, file.Pointer.Index, records[0].Revision)
		}
	})
}

// hookedRing calls a function before each current read and each commit.
type hookedRing struct {
	pointer.Ring
	hook atomic.Pointer[func(isCommit bool)]
}

func (r *hookedRing) callHook(isCommit bool) {
	if hook := r.hook.Load(); hook != nil {
		(*hook)(isCommit)
	}
}

func (r *hookedRing) Read(ctx context.Context, identities []id.Identity) ([]pointer.Pointer, id.CommitIndex, error) {
	r.callHook(false)
	return r.Ring.Read(ctx, identities)
}

func (r *hookedRing) Commit(ctx context.Context, transaction *pointer.Transaction) (pointer.Commit, error) {
	r.callHook(true)
	return r.Ring.Commit(ctx, transaction)
}

// A rename by another user and a checkout of its source exclude each other, and a failed checkout leaves no record.
func TestCheckoutThatRacesARenameSucceedsOnlyIfThatFails(t *testing.T) {
	runOnCluster(t, func(t *testing.T, peers []*namespace.Namespace) {
		synctest.Wait()
		checkoutRing, renameRing := &hookedRing{Ring: peers[0].Tree.Ring}, &hookedRing{Ring: peers[1].Tree.Ring}
		peers[0].Tree.Ring, peers[1].Tree.Ring = checkoutRing, renameRing
		round := 0
		// runRound reports whether the checkout has won. schedule calls each of its arguments once.
		runRound := func(node namespace.NewNode, schedule func(checkOut, rename func())) bool {
			round++
			paths := []string{fmt.Sprint("/top/", round)}
			createNode(t, peers[1], paths[0], node)
			source, _ := locate(peers[1], paths[0])
			target, _ := locate(peers[1], paths[0]+"-moved")
			var checkoutErr, renameErr error
			schedule(func() { _, checkoutErr = checkout.New(peers[0]).CheckOut(t.Context(), users[0], paths, "") },
				func() { _, renameErr = peers[1].Rename(t.Context(), users[1], source, target, namespace.RenameReplace) })
			if checkoutErr == nil {
				require.ErrorIs(t, renameErr, errkind.CheckedOut, "round %d", round)
				return true
			}
			require.ErrorIs(t, checkoutErr, errkind.NotFound, "round %d", round)
			require.NoError(t, renameErr, "round %d", round)
			_, err := peers[1].Create(t.Context(), users[1], source, node)
			require.NoError(t, err, "round %d", round)
			return false
		}

		for _, node := range []namespace.NewNode{newFile, newDirectory} {
			// The whole rename runs before each of the checkout's ring calls in turn, and last after the checkout.
			for callIndex, isLast := 0, false; !isLast; callIndex++ {
				hasCommitted := false
				hasWon := runRound(node, func(checkOut, rename func()) {
					callCount := 0
					hook := func(isCommit bool) {
						if callCount++; callCount > callIndex {
							checkoutRing.hook.Store(nil)
							rename()
						} else {
							hasCommitted = hasCommitted || isCommit
						}
					}
					checkoutRing.hook.Store(&hook)
					checkOut()
					if isLast = checkoutRing.hook.Swap(nil) != nil; isLast {
						rename()
					}
				})
				require.Equal(t, hasCommitted, hasWon, "rename before ring call %d", callIndex)
				require.True(t, hasWon || !isLast)
				require.False(t, hasWon && callIndex == 0)
			}
			require.True(t, runRound(node, func(checkOut, rename func()) {
				hook := func(isCommit bool) {
					if isCommit {
						renameRing.hook.Store(nil)
						checkOut()
					}
				}
				renameRing.hook.Store(&hook)
				rename()
				require.Nil(t, renameRing.hook.Load())
			}), "the checkout ran between the rename's draft and its commit")
		}

		// These rounds overlap the two anywhere, so either may win. The last 40 delay the rename further.
		random := rand.New(rand.NewPCG(1, 2))
		for index := range 140 {
			runRound([]namespace.NewNode{newFile, newDirectory}[index%2], func(checkOut, rename func()) {
				delay := time.Duration(random.Int64N(int64(20*time.Millisecond))) + time.Duration(max(index-100, 0))*2*time.Millisecond
				var renamer sync.WaitGroup
				renamer.Go(func() {
					time.Sleep(delay)
					rename()
				})
				time.Sleep(10 * time.Millisecond)
				checkOut()
				renamer.Wait()
			})
		}
	})
}

// Contended operations are drafted by the directory's owner, several users' in one transaction.
func TestRefusalInABatchAffectsOnlyItsOperation(t *testing.T) {
	runOnCluster(t, func(t *testing.T, peers []*namespace.Namespace) {
		_, err := checkout.New(peers[0]).CheckOut(t.Context(), users[0], []string{"/top"}, "")
		require.NoError(t, err)
		_, top := locate(peers[0], "/top")
		errs := make([]error, 240)
		var writers sync.WaitGroup
		for writer := range 24 {
			writers.Go(func() {
				for index := writer; index < len(errs); index += 24 {
					_, errs[index] = peers[index%3].Create(t.Context(), users[index%2], namespace.Entry{Directory: top.Identity, Name: fmt.Sprint(index)}, newFile)
				}
			})
		}
		writers.Wait()
		for index, err := range errs {
			if index%2 == 0 {
				require.NoError(t, err)
			} else {
				require.ErrorIs(t, err, errkind.CheckedOut)
			}
		}
	})
}

func TestFailedCheckoutUndoesOnlyWhatNoOtherHasAcknowledged(t *testing.T) {
	runOnCluster(t, func(t *testing.T, peers []*namespace.Namespace) {
		synctest.Wait()
		ring, other := &hookedRing{Ring: peers[0].Tree.Ring}, checkout.New(peers[1])
		peers[0].Tree.Ring = ring
		for name, example := range map[string]struct{ checksIn, repeats bool }{
			"alone": {}, "repeated": {repeats: true}, "checked-in-and-repeated": {checksIn: true, repeats: true},
		} {
			paths := []string{"/top/" + name}
			createNode(t, peers[0], paths[0], newDirectory)
			ctx, cancel := context.WithCancel(t.Context())
			hasCommitted := false
			ring.hook.Store(new(func(isCommit bool) {
				if hasCommitted = hasCommitted || isCommit; isCommit || !hasCommitted {
					return
				}
				ring.hook.Store(nil) // This is the first read after the commit.
				if example.checksIn {
					_, err := other.CheckIn(t.Context(), users[0], paths, false)
					require.NoError(t, err)
				}
				if example.repeats {
					_, err := other.CheckOut(t.Context(), users[0], paths, "")
					require.NoError(t, err)
				}
				cancel()
			}))
			_, err := checkout.New(peers[0]).CheckOut(ctx, users[0], paths, "")
			require.Error(t, err, name)
			checkouts, err := other.List(t.Context(), users[0], paths[0])
			require.NoError(t, err)
			require.Equal(t, example.repeats, len(checkouts) == 1, name)
		}
	})
}
