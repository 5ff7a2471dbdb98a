package history_test

import (
	"bytes"
	"context"
	"math"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/bulk"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/history"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/storage"
	"github.com/pumalo/pumalo/internal/version"
)

func TestRestoreDoesNotDiscloseTheAttributesOfAPrivateDirectory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, peer := t.Context(), namespacetest.Start(t, namespacetest.Options{PeerCount: 3}).Namespaces[0]
		owner, otherUser := &namespace.Credentials{UID: 1000, GID: 1000}, &namespace.Credentials{UID: 1001, GID: 1001}
		shared, err := peer.Create(ctx, &namespace.Credentials{}, namespace.Entry{Directory: id.RootIdentity, Name: "shared"},
			namespace.NewNode{Kind: version.KindDirectory, Mode: 0o777})
		require.NoError(t, err)
		entry := namespace.Entry{Directory: shared.Identity, Name: "private"}
		private, err := peer.Create(ctx, owner, entry, namespace.NewNode{Kind: version.KindDirectory, Mode: 0o700})
		require.NoError(t, err)
		private, err = peer.EditAttributes(ctx, owner, private.Identity, namespace.SetXattr("user.note", []byte("text"), namespace.XattrCreateOrReplace))
		require.NoError(t, err)
		_, err = peer.RemoveDirectory(ctx, owner, entry)
		require.NoError(t, err)
		current, err := peer.Tree.Pin(ctx)
		require.NoError(t, err)

		restoreDirectory := func(credentials *namespace.Credentials) error {
			return history.New(history.Config{Namespace: peer}).Restore(ctx,
				history.Request{Credentials: credentials, Path: "/shared/private", StepTimeout: time.Minute},
				history.RestoreOptions{Current: current.GetIndex(), Source: private.Pointer.Index, OnCommit: func(bulk.Result) error { return nil }})
		}
		require.ErrorIs(t, restoreDirectory(otherUser), errkind.AccessDenied)
		require.NoError(t, restoreDirectory(owner))
	})
}

// restoredRing reports a restore that follows every commit.
type restoredRing struct{ pointer.Ring }

func (restoredRing) GetRestoredIndex() id.CommitIndex { return math.MaxInt64 }

// collectedBlocks reports no holder for one block.
type collectedBlocks struct {
	storage.Blocks
	collected id.Hash
}

func (b *collectedBlocks) FindHolders(ctx context.Context, hashes []id.Hash) ([][]overlay.Contact, error) {
	holders, err := b.Blocks.FindHolders(ctx, hashes)
	if index := slices.Index(hashes, b.collected); err == nil && index >= 0 {
		holders[index] = nil
	}
	return holders, err
}

func TestRestoreAfterARingRestoreNeedsAHolderOfEveryBlock(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, peer, root := t.Context(), namespacetest.Start(t, namespacetest.Options{PeerCount: 3}).Namespaces[0], &namespace.Credentials{}
		file, err := peer.Create(ctx, root, namespace.Entry{Directory: id.RootIdentity, Name: "scene"}, namespace.NewNode{Kind: version.KindFile})
		require.NoError(t, err)
		upload, data := peer.Tree.NewUpload(), bytes.Repeat([]byte("x"), version.BlockSize)
		defer upload.Close()
		editor := peer.Tree.Versions.NewFileEditor(version.Content{}, upload)
		defer editor.Close()
		require.NoError(t, editor.WriteAt(ctx, data, 0))
		content, err := editor.Flush(ctx)
		require.NoError(t, err)
		source, err := peer.Save(ctx, root, namespace.SaveRequest{Replaces: file, Content: content, Upload: upload})
		require.NoError(t, err)
		current, err := peer.Save(ctx, root, namespace.SaveRequest{Replaces: source, Content: version.NewInlineContent([]byte("later"))})
		require.NoError(t, err)

		synctest.Wait()
		blocks := &collectedBlocks{peer.Tree.Blocks, id.HashBlock(data)}
		peer.Tree.Ring, peer.Tree.Blocks = restoredRing{peer.Tree.Ring}, blocks
		restoreFile := func() error {
			return history.New(history.Config{Namespace: peer}).Restore(ctx, history.Request{Credentials: root, Path: "/scene", StepTimeout: time.Minute},
				history.RestoreOptions{Current: current.Pointer.Index, Source: source.Pointer.Index, OnCommit: func(bulk.Result) error { return nil }})
		}
		require.ErrorContains(t, restoreFile(), "no reachable peer stores")
		blocks.collected = id.Hash{}
		require.NoError(t, restoreFile())
	})
}
