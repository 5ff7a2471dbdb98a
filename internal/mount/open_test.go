package mount_test

import (
	"os"
	"strings"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testcluster"
	"github.com/pumalo/pumalo/internal/version"
)

func TestFirstOpenStoresACachedBlockInTheKernel(t *testing.T) {
	cluster := testcluster.Start(t, testcluster.Options{Mounts: 2})
	writer, reader := cluster.Mounts[0], cluster.Mounts[1]
	text, zeros := strings.Repeat("0123456789", 2001), strings.Repeat("\x00", version.BlockSize)
	for name, content := range map[string]string{
		"/short": text, "/long": strings.Repeat(text, 20), "/escaped": "PMLB" + text, "/padded": text + zeros + text, "/hole": zeros + text,
	} {
		writeFile(t, writer+name, content)
		writeFile(t, writer+name+".copy", content)
		assertContent(t, reader+name+".copy", content) // caches the blocks, which both files share

		file, err := os.Open(reader + name)
		require.NoError(t, err)
		require.Equal(t, name != "/hole", isFirstPageCached(t, file), name)
		assertContent(t, reader+name, content)
		require.NoError(t, file.Close())
	}
}

func isFirstPageCached(t *testing.T, file *os.File) bool {
	address, err := unix.MmapPtr(int(file.Fd()), 0, nil, 1, unix.PROT_READ, unix.MAP_SHARED)
	require.NoError(t, err)
	var residency byte
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(address), 1, uintptr(unsafe.Pointer(&residency)))
	require.Zero(t, errno)
	require.NoError(t, unix.MunmapPtr(address, 1))
	return residency&1 != 0
}
