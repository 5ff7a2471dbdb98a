package mount_test

import (
	"log/slog"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/namespace/namespacetest"
	"github.com/pumalo/pumalo/internal/profile"
	"github.com/pumalo/pumalo/internal/testenv"
)

// A suspend is modeled by its effect: the lease ends with no invalidation, and the kernel's timeout has not run out.
func TestDirectoryAttributesAreCurrentAfterASuspend(t *testing.T) {
	testenv.RequireRoot(t)
	if err := mount.CheckAvailable(); err != nil {
		testenv.SkipMissing(t, "the test needs a mount: %v", err)
	}
	cluster, directory := namespacetest.Start(t, namespacetest.Options{PeerCount: 3}), t.TempDir()
	peer := cluster.Namespaces[0]
	profiles := profile.New(profile.Config{Transport: peer.Transport, Overlay: peer.Overlay, Tree: peer.Tree})
	defer profiles.Close()
	sleepStatesPath := filepath.Join(t.TempDir(), "state")
	require.NoError(t, os.WriteFile(sleepStatesPath, []byte("freeze mem disk\n"), 0o644))
	server, err := mount.Mount(treefs.Config{
		Directory: directory, Namespace: peer, Profiles: profiles, SocketPath: filepath.Join(t.TempDir(), "peer.sock"), Logger: slog.New(slog.DiscardHandler),
	}, mount.LiveConfig{
		WatchPointer: func(id.Identity, id.Version, uint64, func()) time.Duration { return time.Hour }, SleepStatesPath: sleepStatesPath,
	})
	require.NoError(t, err)
	defer func() {
		assert.NoError(t, server.Close())
		assert.NoError(t, mount.Detach(directory))
	}()
	for _, mode := range []uint32{0o755, 0o700} {
		_, err := cluster.Namespaces[1].EditAttributes(t.Context(), namespace.NewCredentials(0, 0, nil), id.RootIdentity, namespace.Attributes{Mode: &mode}.Apply)
		require.NoError(t, err)
		info, err := os.Stat(directory)
		require.NoError(t, err)
		require.Equal(t, os.FileMode(mode), info.Mode().Perm())
	}
}
