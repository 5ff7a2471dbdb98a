package namespace_test

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/version"
)

func TestAnotherUsersSymlinkInAStickyDirectoryIsNotFollowed(t *testing.T) {
	namespace.EnableSymlinkProtection(t)
	synctest.Test(t, func(t *testing.T) {
		peer, owner := namespacetest.Start(t, namespacetest.Options{PeerCount: 3}).Namespaces[0], &namespace.Credentials{UID: 1}
		_, err := peer.Create(t.Context(), owner, namespace.Entry{Directory: id.RootIdentity, Name: "link"},
			namespace.NewNode{Kind: version.KindSymlink, Content: version.NewInlineContent([]byte("."))})
		require.NoError(t, err)
		_, err = peer.Resolve(t.Context(), owner, "/link", true)
		require.NoError(t, err)
		_, err = peer.Resolve(t.Context(), &namespace.Credentials{}, "/link/name", false)
		require.ErrorIs(t, err, errkind.AccessDenied)
	})
}
