package mount

import (
	"sync"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/namespace"
)

const (
	// capacityLifetime is how long the cluster's capacity is reused, since measuring it asks every peer.
	capacityLifetime = 10 * time.Second
	statfsBlockSize  = 4096
)

type capacityCache struct {
	mu                    sync.Mutex
	totalBytes, freeBytes int64
	readTime              time.Time
}

// StatFs implements fuse.RawFileSystem. Inodes are not limited, so it reports one for each block.
func (fs *fileSystem) StatFs(interrupt <-chan struct{}, header *fuse.InHeader, out *fuse.StatfsOut) fuse.Status {
	return fs.serve(interrupt, header, "statfs", func(r *request) (err error) {
		cache := &fs.capacity
		cache.mu.Lock()
		defer cache.mu.Unlock()
		if time.Since(cache.readTime) > capacityLifetime {
			if cache.totalBytes, cache.freeBytes, err = fs.GetCapacity(r); err != nil {
				return err
			}
			cache.readTime = time.Now()
		}
		total, free := uint64(cache.totalBytes/statfsBlockSize), uint64(cache.freeBytes/statfsBlockSize)
		*out = fuse.StatfsOut{
			Blocks: total, Bfree: free, Bavail: free, Files: total, Ffree: free,
			Bsize: statfsBlockSize, Frsize: statfsBlockSize, NameLen: namespace.MaxNameLength,
		}
		return nil
	})
}
