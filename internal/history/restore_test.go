package history_test

import (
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
