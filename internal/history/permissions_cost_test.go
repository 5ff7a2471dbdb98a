package history_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/version"
)

func TestDiffOfADeepTreeReadsEachDirectoryAFewTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const depth = 200
		peer := namespacetest.Start(t, namespacetest.Options{PeerCount: 3}).Namespaces[0]
		var top id.Identity
		for level, parent := 0, id.RootIdentity; level < depth; level++ {
			created, err := peer.Create(t.Context(), &namespace.Credentials{}, namespace.Entry{Directory: parent, Name: "d"},
				namespace.NewNode{Kind: version.KindDirectory, Mode: 0o755})
			require.NoError(t, err)
			if parent = created.Identity; level == 0 {
				top = parent
			}
		}
		var readCount atomic.Int64
		readCurrent := peer.Tree.ReadCurrent
		peer.Tree.ReadCurrent = func(ctx context.Context, identities []id.Identity) ([]pointer.Pointer, id.CommitIndex, error) {
			readCount.Add(int64(len(identities)))
			return readCurrent(ctx, identities)
		}
		index := peer.Tree.Ring.GetObservedIndex()
		runDiff := func(enter func(*history.Pair) error) error {
			request := history.Request{Credentials: &namespace.Credentials{UID: 1, GID: 1}, Path: "/d", StepTimeout: time.Minute}
			return history.New(history.Config{Namespace: peer}).Diff(t.Context(), request, index, index, history.Visitor{Enter: enter})
		}

		visitedCount := 0
		require.NoError(t, runDiff(func(*history.Pair) error { visitedCount++; return nil }))
		require.Equal(t, depth, visitedCount)
		require.Less(t, readCount.Load(), int64(10*depth))

		errUnreadable := errors.New("a directory is unreadable")
		require.ErrorIs(t, runDiff(func(pair *history.Pair) error {
			if pair.IsUnreadable {
				return errUnreadable
			} else if pair.Depth != depth/2 {
				return nil
			}
			_, _, err := peer.Update(t.Context(), &namespace.Credentials{}, func(change *namespace.Change) error {
				node, err := change.Load(t.Context(), top)
				return errors.Join(err, change.Modify(t.Context(), node, func(_ *namespace.Credentials, root *version.Root) error {
					root.Mode = 0o700
					return nil
				}))
			})
			time.Sleep(time.Second)
			return err
		}), errUnreadable, "a chmod of the top directory must reach the running walk")
	})
}
