package quota_test

import (
	"context"
	"errors"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/archive/archivetest"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/quota"
	"github.com/pumalo/pumalo/internal/testenv"
	"github.com/pumalo/pumalo/internal/version"
)

func TestVersionOfALinkFromFormatLevel2NeedsAReachableNameAfterTheUpgrade(t *testing.T) {
	require.ErrorIs(t, readPrivateFileAfterUpgrade(t, 2, true), errkind.AccessDenied)
}

func TestVersionOfAFileFromFormatLevel1NeedsAReachableNameAfterTheUpgrade(t *testing.T) {
	err := readPrivateFileAfterUpgrade(t, 1, false)
	testenv.ExpectFailure(t, "version-id-of-a-first-release-file-skips-directories", time.Minute, func(context.Context) error {
		if !errors.Is(err, errkind.AccessDenied) {
			return errors.Join(errors.New("expected errkind.AccessDenied"), err)
		}
		return nil
	})
}

// readPrivateFileAfterUpgrade creates a file in a private directory at formatLevel, and checks a colleague's read of its version.
func readPrivateFileAfterUpgrade(t *testing.T, formatLevel int32, isLinked bool) (readErr error) {
	synctest.Test(t, func(t *testing.T) {
		var level atomic.Int32
		level.Store(formatLevel)
		ctx, cluster := t.Context(), namespacetest.Start(t, namespacetest.Options{PeerCount: 3, FormatLevel: &level})
		for index, peer := range cluster.Peers {
			space := cluster.Namespaces[index]
			service := quota.New(quota.Config{Namespace: space, Fetch: peer.Service.FetchUncached})
			collector := gc.New(gc.Config{
				Ring: space.Tree.Ring, GetRetention: space.GetRetention, Transport: peer.Endpoint, Overlay: peer.Overlay, Blocks: peer.Service,
				Store: peer.Store, FS: peer.FS, MarkPath: "mark", Archive: archivetest.Attach(t, peer, nil).Service, CompleteUpgrade: service.RecordOldLinks,
			})
			collector.Start()
			t.Cleanup(func() {
				require.NoError(t, collector.Close())
				require.NoError(t, service.Close())
			})
		}
		space := cluster.Namespaces[0]
		private, err := space.Create(ctx, superuser, namespace.Entry{Directory: id.RootIdentity, Name: "private"}, namespace.NewNode{Kind: version.KindDirectory, Mode: 0o700})
		require.NoError(t, err)
		file, err := space.Create(ctx, superuser, namespace.Entry{Directory: private.Identity, Name: "file"}, namespace.NewNode{Kind: version.KindFile, Mode: 0o644})
		require.NoError(t, err)
		if isLinked {
			_, err = space.Link(ctx, superuser, namespace.Entry{Directory: private.Identity, Name: "link"}, file.Identity)
			require.NoError(t, err)
		}
		time.Sleep(2 * time.Minute)

		level.Store(3)
		time.Sleep(2 * time.Minute)
		colleague := &namespace.Credentials{UID: 3, GID: 3}
		readErr = space.CheckPastAccess(ctx, colleague, namespace.NewPastEntry(nil, "", file), namespace.AccessRead)
		records, err := space.Tree.Ring.ReadRecords(ctx, []string{"usage/links-recorded"})
		require.NoError(t, err)
		require.NotZero(t, records[0].Revision)
	})
	return readErr
}
