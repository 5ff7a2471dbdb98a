// Package pacedfs spreads out background disk work, so that a sync of the Raft log never queues behind a burst of it.
package pacedfs

import (
	"context"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"
)

const (
	burstSize = 1 << 20

	// Removal is paced because a file system mounted with "discard" occupies the disk in proportion to a file's size. It
	// is faster than writing by this factor, so that it keeps up with several categories.
	removalSpeedup = 2
)

type pacedFS struct {
	vfs.FS
	lifetime       context.Context
	bytesPerSecond rate.Limit
	removalLimiter *rate.Limiter
	writeLimiters  sync.Map // *rate.Limiter by vfs.DiskWriteCategory
}

// New returns fileSystem with each write category limited to bytesPerSecond, until lifetime ends.
func New(lifetime context.Context, fileSystem vfs.FS, bytesPerSecond rate.Limit) vfs.FS {
	return &pacedFS{
		FS: fileSystem, lifetime: lifetime, bytesPerSecond: bytesPerSecond, removalLimiter: rate.NewLimiter(removalSpeedup*bytesPerSecond, burstSize),
	}
}

func (p *pacedFS) waitForBytes(limiter *rate.Limiter, size int64) {
	for ; size > 0; size -= burstSize {
		_ = limiter.WaitN(p.lifetime, int(min(size, burstSize))) // fails only when the pacing has ended
	}
}

func (p *pacedFS) Unwrap() vfs.FS { return p.FS }

func (p *pacedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	file, err := p.FS.Create(name, category)
	if err != nil {
		return nil, err
	}
	limiter, _ := p.writeLimiters.LoadOrStore(category, rate.NewLimiter(p.bytesPerSecond, burstSize))
	return &pacedFile{file, p, limiter.(*rate.Limiter)}, nil
}

func (p *pacedFS) Remove(name string) error {
	if info, err := p.Stat(name); err == nil {
		p.waitForBytes(p.removalLimiter, info.Size())
	}
	return p.FS.Remove(name)
}

type pacedFile struct {
	vfs.File
	fileSystem *pacedFS
	limiter    *rate.Limiter
}

func (f *pacedFile) Write(data []byte) (int, error) {
	f.fileSystem.waitForBytes(f.limiter, int64(len(data)))
	return f.File.Write(data)
}
