// Package disktest provides a real file system whose writeback can be made to fail.
package disktest

import (
	"os"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testenv"
)

// Disk is ext4 on a loop device, whose sparse image is in a small tmpfs.
type Disk struct {
	Directory string

	t          *testing.T
	fillerPath string
}

// Mount skips the test unless it may mount a loop device.
func Mount(t *testing.T) *Disk {
	backing, directory := t.TempDir(), t.TempDir()
	if err := unix.Mount("tmpfs", backing, "tmpfs", 0, "size=32m"); err != nil {
		testenv.SkipMissing(t, "the test needs to mount a tmpfs: %v", err)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(backing, unix.MNT_DETACH)) })
	// Without a journal, a failed write leaves the file system writable. Without extents and delayed allocation, the
	// unwritten blocks stay readable.
	const script = `truncate -s 256M "$1"; mkfs.ext4 -q -b 4096 -O ^has_journal,^extent,^64bit -E nodiscard "$1"; mount -o loop,errors=continue,nodelalloc "$1" "$2"`
	if output, err := exec.Command("sh", "-ec", script, "sh", backing+"/image", directory).CombinedOutput(); err != nil {
		testenv.SkipMissing(t, "the test needs ext4 on a loop device: %v: %s", err, output)
	}
	t.Cleanup(func() { require.NoError(t, unix.Unmount(directory, unix.MNT_DETACH)) })
	return &Disk{Directory: directory, t: t, fillerPath: backing + "/filler"}
}

// RunWithFailingWrites makes the device fail every write to an unused block while run runs.
func (d *Disk) RunWithFailingWrites(run func()) {
	require.ErrorIs(d.t, os.WriteFile(d.fillerPath, make([]byte, 32<<20), 0o600), unix.ENOSPC)
	run()
	require.NoError(d.t, os.Remove(d.fillerPath))
}
