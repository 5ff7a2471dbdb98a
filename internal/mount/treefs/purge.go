package treefs

import (
	"context"
	"errors"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/pointer"
)

// ObservePurges makes each purge invalidate the kernel's caches, until the file system is unmounted.
func (fs *FileSystem[State]) ObservePurges() {
	unregister := fs.Tree.OnPurge(fs.invalidatePurged)
	go func() {
		<-fs.Kernel.Done()
		unregister()
	}()
}

// invalidatePurged drops the pages of purged files, their entries in past trees, and the listings of those trees.
func (fs *FileSystem[State]) invalidatePurged(ctx context.Context) error {
	inodes := fs.Inodes.List(func(known *nodes.Inode[State]) bool { return known.IsPast() || known.IsFile() })
	identities := make([]id.Identity, len(inodes))
	for position, known := range inodes {
		identities[position] = known.Identity
	}
	_, index, err := fs.Tree.Ring.Read(ctx, nil)
	if err != nil {
		return err
	}
	pointers, err := fs.Tree.Ring.ReadAt(ctx, index, identities)
	for position, current := range pointers {
		known := inodes[position]
		if current == pointer.Purged && known.IsPast() {
			for _, entry := range fs.Inodes.ListEntries(known) {
				err = errors.Join(err, CheckNotification(fs.Kernel.EntryNotify(entry.Parent.ID, entry.Name)))
			}
		}
		if current == pointer.Purged || known.Kind == nodes.PastDirectory {
			err = errors.Join(err, CheckNotification(fs.Kernel.InodeNotify(known.ID, 0, 0)))
		}
	}
	select {
	case <-fs.Kernel.Done():
		return nil
	default:
		return err
	}
}

// CheckNotification returns the error of a notification that has ended with status.
func CheckNotification(status fuse.Status) error {
	if status.Ok() || status == fuse.ENOENT { // The kernel has not cached it.
		return nil
	}
	return errors.New("invalidate the kernel's cache: " + status.String())
}
