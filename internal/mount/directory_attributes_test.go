package mount

import (
	"testing"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"
	"github.com/stretchr/testify/require"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/fusechannel"
	"github.com/pumalo/pumalo/internal/tree"
)

func TestRevokedAttributesAreNotInvalidatedAgain(t *testing.T) {
	var revoke func()
	fs, directory := &fileSystem{}, &inode{}
	fs.Kernel = fusechannel.New(fuse.NewDefaultRawFileSystem(), fuse.MountOptions{})
	fs.WatchPointer = func(_ id.Identity, _ id.Version, _ uint64, invalidate func()) time.Duration {
		revoke = invalidate
		return time.Hour
	}
	require.Positive(t, fs.leaseAttributes(directory, tree.Node{}))
	revoke()
	require.False(t, directory.State.attributeTimer.Load().Stop(), "the timer is still pending")
	require.Positive(t, fs.leaseAttributes(directory, tree.Node{}))
	require.True(t, directory.State.attributeTimer.Load().Stop(), "a new lease has no timer")
}
