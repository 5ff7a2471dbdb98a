package replication

import (
	"context"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/clusterstatus"
	"github.com/pumalo/pumalo/internal/replication/upload"
	"github.com/pumalo/pumalo/internal/storage"
)

// Get calls [fetch.Client.Get].
func (s *Service) Get(ctx context.Context, hash id.Hash) ([]byte, error) {
	s.fence.WaitUntilCurrent(ctx)
	return s.fetcher.Get(ctx, hash)
}

// GetMany calls [fetch.Client.GetMany].
func (s *Service) GetMany(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	s.fence.WaitUntilCurrent(ctx)
	return s.fetcher.GetMany(ctx, hashes)
}

// FetchUncached calls [fetch.Client.FetchUncached].
func (s *Service) FetchUncached(ctx context.Context, hashes []id.Hash) ([][]byte, error) {
	return s.fetcher.FetchUncached(ctx, hashes)
}

// Prefetch calls [fetch.Client.Prefetch].
func (s *Service) Prefetch(requests []blockslice.Request, bytesAhead int64) (isLocal bool) {
	return s.fetcher.Prefetch(requests, bytesAhead)
}

// GetSlices calls [fetch.Client.GetSlices].
func (s *Service) GetSlices(ctx context.Context, requests []blockslice.Request, scope *blockbuffer.Scope) ([]blockslice.Slice, error) {
	s.fence.WaitUntilCurrent(ctx)
	return s.fetcher.GetSlices(ctx, requests, scope)
}

// Warm calls [fetch.Client.Warm].
func (s *Service) Warm(ctx context.Context, hashes []id.Hash) error {
	return s.fetcher.Warm(ctx, hashes)
}

// NewUpload calls [upload.Uploader.NewUpload].
func (s *Service) NewUpload(epoch id.Epoch) storage.Upload {
	return s.uploader.NewUpload(epoch)
}

// FindNonce calls [upload.Uploader.FindNonce].
func (s *Service) FindNonce(block []byte) uint32 { return s.uploader.FindNonce(block) }

// CacheBlock calls [upload.Uploader.CacheBlock].
func (s *Service) CacheBlock(data []byte) { s.uploader.CacheBlock(data) }

// UncorkAll calls [upload.Uploader.UncorkAll].
func (s *Service) UncorkAll(uploads []storage.Upload) { s.uploader.UncorkAll(uploads) }

// GetOldestUploadEpoch calls [upload.Uploader.GetOldestUploadEpoch].
func (s *Service) GetOldestUploadEpoch() (oldest id.Epoch, hasUpload bool) {
	return s.uploader.GetOldestUploadEpoch()
}

// GetEpochHolds returns the uploads that have no local copies.
func (s *Service) GetEpochHolds() *upload.EpochHolds { return &s.uploader.EpochHolds }

// FindHolders calls [replicas.Service.FindHolders].
func (s *Service) FindHolders(ctx context.Context, hashes []id.Hash) ([][]overlay.Contact, error) {
	return s.replicas.FindHolders(ctx, hashes)
}

// LoadLocations calls [placement.Placer.LoadLocations].
func (s *Service) LoadLocations(ctx context.Context) error {
	return s.placer.LoadLocations(ctx)
}

// ClusterStatus is the result of GetClusterStatus.
type ClusterStatus = clusterstatus.ClusterStatus

// GetClusterStatus calls [clusterstatus.Reporter.GetClusterStatus].
func (s *Service) GetClusterStatus(ctx context.Context) (ClusterStatus, error) {
	return s.reporter.GetClusterStatus(ctx)
}

// AcceptLoss calls [clusterstatus.Reporter.AcceptLoss] and [fetch.Client.MarkAbsentPeersLost].
func (s *Service) AcceptLoss(ctx context.Context) error {
	if err := s.reporter.AcceptLoss(ctx); err != nil {
		return err
	}
	return s.fetcher.MarkAbsentPeersLost(ctx)
}

// ErrBlockMissing is [clusterstatus.ErrBlockMissing].
var ErrBlockMissing = clusterstatus.ErrBlockMissing

// StartVerification ends the report of buckets that may lack blocks once checkBlocks, which fails unless every
// retained block is readable, has succeeded. It begins a report if checkBlocks fails with ErrBlockMissing after several
// peers have left. Close stops it.
func (s *Service) StartVerification(checkBlocks func(context.Context) error) {
	s.loops.Go(func() {
		s.reporter.RunVerificationLoop(s.lifetime, s.config.RepairGracePeriod/2, checkBlocks, s.config.Logger)
	})
	s.loops.Go(func() {
		s.reporter.RunDepartureLoop(s.lifetime, s.config.RepairGracePeriod/2, checkBlocks, s.config.Logger)
	})
}

// ReconfirmUploads is upload.Uploader.ReconfirmUploads.
func (s *Service) ReconfirmUploads(ctx context.Context, epoch id.Epoch) {
	s.uploader.ReconfirmUploads(ctx, epoch)
}

// ClearCache empties this peer's read cache.
func (s *Service) ClearCache(ctx context.Context) error { return s.config.Cache.Clear(ctx) }

// FindLost calls [fetch.Client.FindLost].
func (s *Service) FindLost(ctx context.Context, hashes []id.Hash) ([]bool, error) {
	return s.fetcher.FindLost(ctx, hashes)
}

// CheckPeersArePresent calls [fetch.Client.CheckPeersArePresent].
func (s *Service) CheckPeersArePresent(ctx context.Context) error {
	return s.fetcher.CheckPeersArePresent(ctx)
}

// FindDeniedByContinuousMember calls [fetch.Client.FindDeniedByContinuousMember].
func (s *Service) FindDeniedByContinuousMember(ctx context.Context, hashes []id.Hash) []bool {
	return s.fetcher.FindDeniedByContinuousMember(ctx, hashes)
}

// IsDeniedByContinuousMember calls [fetch.Client.IsDeniedByContinuousMember].
func (s *Service) IsDeniedByContinuousMember(ctx context.Context, hash id.Hash) bool {
	return s.fetcher.IsDeniedByContinuousMember(ctx, hash)
}
