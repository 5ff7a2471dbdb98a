package mount

import (
	"context"
	"errors"
	"slices"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
)

// observePurges makes each purge invalidate the kernel's caches, until the file system is unmounted.
func (fs *fileSystem) observePurges() {
	unregister := fs.tree.OnPurge(fs.invalidatePurged)
	go func() {
		<-fs.kernel.Done()
		unregister()
	}()
}

// invalidatePurged drops the pages of purged files, their entries in past trees, and the listings of those trees.
func (fs *fileSystem) invalidatePurged(ctx context.Context) error {
	var inodes []*inode
	var identities []id.Identity
	fs.inodes.mu.Lock()
	for _, known := range fs.inodes.byNodeID {
		if known.isPast() || known.isFile() {
			inodes, identities = append(inodes, known), append(identities, known.identity)
		}
	}
	fs.inodes.mu.Unlock()
	_, index, err := fs.tree.Ring.Read(ctx, nil)
	if err != nil {
		return err
	}
	pointers, err := fs.tree.Ring.ReadAt(ctx, index, identities)
	for position, current := range pointers {
		known := inodes[position]
		if current == pointer.Purged && known.isPast() {
			fs.inodes.mu.Lock()
			entries := slices.Clone(known.dentries)
			fs.inodes.mu.Unlock()
			for _, entry := range entries {
				err = errors.Join(err, checkNotification(fs.kernel.EntryNotify(entry.parent.nodeID, entry.name)))
			}
		}
		if current == pointer.Purged || known.kind == pastDirectory {
			err = errors.Join(err, checkNotification(fs.kernel.InodeNotify(known.nodeID, 0, 0)))
		}
	}
	select {
	case <-fs.kernel.Done():
		return nil
	default:
		return err
	}
}
