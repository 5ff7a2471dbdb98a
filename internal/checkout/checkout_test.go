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

// A rename by another user and a checkout of its source exclude each other, and a failed checkout leaves no record.
func TestCheckoutThatRacesARenameSucceedsOnlyIfThatFails(t *testing.T) {
	runOnCluster(t, func(t *testing.T, peers []*namespace.Namespace) {
		random, registry, checkoutCount := rand.New(rand.NewPCG(1, 2)), checkout.New(peers[0]), 0
		// A checkout outlasts nearly every delay of the first rounds, so the later rounds delay the rename further.
		const shortRoundCount, roundCount = 100, 140
		for round := range roundCount {
			if round == shortRoundCount {
				require.Less(t, checkoutCount, shortRoundCount)
			}
			paths := []string{fmt.Sprint("/top/", round)}
			createNode(t, peers[1], paths[0], []namespace.NewNode{newFile, newDirectory}[round%2])
			source, _ := locate(peers[1], paths[0])
			target, _ := locate(peers[1], paths[0]+"-moved")
			delay, renameErrs := time.Duration(random.Int64N(int64(20*time.Millisecond))), make(chan error, 1)
			delay += time.Duration(max(round-shortRoundCount, 0)) * 2 * time.Millisecond
			time.AfterFunc(delay, func() {
				_, err := peers[1].Rename(t.Context(), users[1], source, target, namespace.RenameReplace)
				renameErrs <- err
			})
			time.Sleep(10 * time.Millisecond)
			_, err := registry.CheckOut(t.Context(), users[0], paths, "")
			if renameErr := <-renameErrs; err == nil {
				require.ErrorIs(t, renameErr, errkind.CheckedOut, "round %d", round)
				checkoutCount++
				continue
			}
			require.ErrorIs(t, err, errkind.NotFound)
			_, err = peers[1].Create(t.Context(), users[1], source, newFile)
			require.NoError(t, err, "round %d", round)
		}
		require.Positive(t, checkoutCount)
	})
}

// Contended operations are drafted by the directory's batcher, several users' in one transaction.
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
