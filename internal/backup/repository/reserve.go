package repository

import (
	"context"
	"crypto/rand"

	"github.com/pumalo/pumalo/internal/errkind"
)

// A prune writes its lock and a list of packs before it deletes any. So a directory has a file whose space it can take if the disk is full.
const (
	reserveKey   = "reserve"
	reserveBytes = 256 << 10
)

// createReserve ignores errors, because no backup depends on the file.
func (r *Repository) createReserve(ctx context.Context) {
	if !r.isDirectory {
		return
	}
	if _, err := r.readObject(ctx, reserveKey, 0, 0); errkind.Of(err) == errkind.NotFound {
		data := make([]byte, reserveBytes)
		rand.Read(data) // A file system cannot compress these.
		_ = r.putObject(ctx, reserveKey, data, false)
	}
}

// deleteReserve ignores errors, which the next write then reports.
func (r *Repository) deleteReserve(ctx context.Context) {
	if r.isDirectory {
		_ = r.deleteObject(ctx, reserveKey)
	}
}
