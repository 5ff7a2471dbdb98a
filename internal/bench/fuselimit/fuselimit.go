// Package fuselimit is an in-memory file system with Pumalo's kernel cache settings. Its handlers
// do almost no work, so a workload's time on it is the cost of FUSE itself. It supports only the
// calls that the benchmarks make: a file is always written whole, from its start.
package fuselimit

import (
	"errors"
	"sync"
	"syscall"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/mount/fusechannel"
)

const (
	directoryEntryTimeout = 170 * time.Millisecond
	fileAttributeTimeout  = 24 * time.Hour
)

// fileSystem is one tree, which any number of kernel connections share.
type fileSystem struct {
	fuse.RawFileSystem

	mutex sync.Mutex // Serializes changes to the tree. Lookups and reads take no lock.
	// lastID numbers nodes and handles.
	lastID uint64
	// nodes maps a node ID to its *node, and handles a handle to its *node or []fuse.DirEntry.
	nodes, handles sync.Map
}

// Mount shows one new, empty tree at each directory, until unmount is called.
func Mount(directories []string) (unmount func() error, err error) {
	files := &fileSystem{RawFileSystem: fuse.NewDefaultRawFileSystem()}
	files.registerNodeLocked(&node{mode: syscall.S_IFDIR})
	var mounted []string
	unmount = func() (err error) {
		for _, directory := range mounted {
			err = errors.Join(err, fusechannel.Detach(directory))
		}
		return err
	}
	for _, directory := range directories {
		channel := fusechannel.New(files, fuse.MountOptions{
			Name: "limit", FsName: "memory", MaxBackground: 256,
			DisableReadDirPlus: true, ExplicitDataCacheControl: true, ExtraCapabilities: fuse.CAP_ATOMIC_O_TRUNC,
		})
		if err := channel.Mount(directory); err != nil {
			return nil, errors.Join(err, unmount())
		}
		mounted = append(mounted, directory)
	}
	return unmount, nil
}
