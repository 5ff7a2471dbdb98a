package upload

import (
	"bytes"
	"io"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/testenv"
)

func TestLocalCopiesAreEncryptedOnceThePeerHasAKey(t *testing.T) {
	testenv.RequireRoot(t)
	uploader := &Uploader{localCopyBudget: semaphore.NewWeighted(0)}
	uploader.TemporaryDirectory, uploader.DiskKey = t.TempDir(), new(encryption.DiskKey)
	require.NoError(t, unix.Mount("tmpfs", uploader.TemporaryDirectory, "tmpfs", 0, "size=1M")) // The host's disk may lack the free share.
	defer func() { require.NoError(t, unix.Unmount(uploader.TemporaryDirectory, 0)) }()
	var copies localCopies
	defer copies.close(uploader)
	earlier, later := bytes.Repeat([]byte("EARLIER"), 1000), bytes.Repeat([]byte("PRIVATE"), 1000)
	require.True(t, copies.addBlock(uploader, id.HashBlock(earlier), earlier))
	uploader.DiskKey.SetSecret(encryption.Secret{1})
	require.True(t, copies.addBlock(uploader, id.HashBlock(later), later))

	stored, err := io.ReadAll(copies.file)
	require.NoError(t, err)
	require.True(t, bytes.Contains(stored, earlier))
	require.False(t, bytes.Contains(stored, []byte("PRIVATE")))
	require.Equal(t, earlier, copies.getBlock(id.HashBlock(earlier)))
	require.Equal(t, later, copies.getBlock(id.HashBlock(later)))
}
