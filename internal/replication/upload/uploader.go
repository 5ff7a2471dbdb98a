// Package upload obtains three synced copies of each new block.
package upload

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/sync/semaphore"
	"golang.org/x/sync/singleflight"

	"github.com/pumalo/pumalo/internal/blockcache"
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/blockstore"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/alwayson"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicas"
	"github.com/pumalo/pumalo/internal/replication/throttle"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/storage"
)

// Config holds the dependencies of an Uploader.
type Config struct {
	Lifetime context.Context
	Layout   bucket.Layout
	Overlay  *overlay.Node
	Peers    *peers.Table
	Locator  *locator.Locator
	AlwaysOn *alwayson.Directory
	Replicas *replicas.Service
	Cache    *blockcache.Cache
	Pending  *PendingBlocks
	Throttle *throttle.Throttle
	Metrics  promauto.Factory

	// ResolveMembers refreshes the locations of a bucket, and has it created if it has no member.
	ResolveMembers func(ctx context.Context, b bucket.Number) error
	// GetBlock reads a block, which Reconfirm then stores again.
	GetBlock func(ctx context.Context, hash id.Hash) ([]byte, error)
	// AllowsIndirectCopies reports whether every peer accepts indirect stores.
	AllowsIndirectCopies func() bool
	// GetStoreUsage describes this peer's block store.
	GetStoreUsage func() blockstore.Usage
	// TemporaryDirectory takes the local copies of large uploads. If it is empty, they have none.
	TemporaryDirectory string
	// DiskKey, which may be nil, encrypts those copies.
	DiskKey *encryption.DiskKey
}

// Uploader has the state that a peer's uploads share. It is safe for concurrent use.
type Uploader struct {
	Config
	EpochHolds EpochHolds

	uploadBudget               *semaphore.Weighted // bytes of blocks that are not yet durable
	shortUploadReserve         *semaphore.Weighted // further ones
	uploadingBytes             atomic.Int64        // the part of those two that is in use
	localCopyBudget            *semaphore.Weighted // bytes of localCopies in memory
	openUploads                sync.Map            // set of the *Upload that have a block
	lateTargets                sync.Map            // set of the *peers.Peer that have answered no store since a copy there was replaced
	storeLatencies             [laneCount]peers.LatencyEstimator
	tailLatencies              [laneCount]tailLatency
	steering                   steering
	lanes                      laneTable
	retryBudget, redraftBudget rpc.RetryBudget

	uploadedBytes, hedgedCopies, steeredBlocks, redraftedBlocks, resentCopies, missedAlwaysOnCopies prometheus.Counter

	directoryRefresh, relocations singleflight.Group
}

// New returns an Uploader.
func New(config Config) *Uploader {
	return &Uploader{
		Config: config, uploadBudget: semaphore.NewWeighted(maxUploadingBytes), lanes: laneTable{byKey: map[laneKey]*sendLane{}, heldLanes: map[*Upload][]laneKey{}},
		EpochHolds:         EpochHolds{Changed: goroutine.NewSignal(), holds: map[*Upload]*epochHold{}},
		shortUploadReserve: semaphore.NewWeighted(shortUploadReserveBytes),
		retryBudget:        rpc.RetryBudget{Cost: substitutionCost},
		localCopyBudget:    semaphore.NewWeighted(maxLocalCopyMemory),
		uploadedBytes: config.Metrics.NewCounter(prometheus.CounterOpts{
			Name: "uploaded_bytes_total", Help: "Bytes of blocks that this peer wrote, counted once when three copies are synced.",
		}),
		hedgedCopies: config.Metrics.NewCounter(prometheus.CounterOpts{
			Name: "hedged_copies_total", Help: "Copies of new blocks that made no progress, so that another peer was asked in their place.",
		}),
		resentCopies: config.Metrics.NewCounter(prometheus.CounterOpts{
			Name: "resent_copies_total", Help: "Copies of new blocks that this peer sent itself, because another holder did not pass them on in time.",
		}),
		steeredBlocks: config.Metrics.NewCounter(prometheus.CounterOpts{
			Name: "steered_blocks_total", Help: "Root blocks whose nonce sent them to the holders that this peer uses for its frequent saves.",
		}),
		redraftedBlocks: config.Metrics.NewCounter(prometheus.CounterOpts{
			Name: "redrafted_blocks_total", Help: "Steered root blocks that were abandoned for a late holder, and saved again on other holders.",
		}),
		missedAlwaysOnCopies: config.Metrics.NewCounter(prometheus.CounterOpts{
			Name: "missed_always_on_copies_total", Help: "Blocks acknowledged with fewer always-on copies than their bucket has.",
		}),
	}
}

// NewUpload returns an upload whose blocks are stamped with epoch. It performs no I/O.
func (uploader *Uploader) NewUpload(epoch id.Epoch) storage.Upload {
	return &Upload{uploader: uploader, epoch: epoch, putEpoch: epoch, blocks: map[id.Hash]*outgoingBlock{}}
}

// CacheBlock implements storage.Blocks.
func (uploader *Uploader) CacheBlock(data []byte) {
	uploader.Cache.PutInMemory(id.HashBlock(data), blockslice.NewWhole(data))
}

// UncorkAll implements storage.Blocks.
func (uploader *Uploader) UncorkAll(uploads []storage.Upload) {
	var blocks []*outgoingBlock
	for _, corked := range uploads {
		upload := corked.(*Upload)
		defer uploader.holdSenders(upload)()
		upload.mu.Lock()
		blocks, upload.corkedBlocks = append(blocks, upload.corkedBlocks...), nil
		upload.mu.Unlock()
	}
	for _, block := range blocks {
		block.start()
	}
}

// GetOldestUploadEpoch returns the lowest epoch of the uploads that have a block and are not closed, if there are any.
func (uploader *Uploader) GetOldestUploadEpoch() (oldest id.Epoch, hasUpload bool) {
	for upload := range uploader.openUploads.Range {
		if epoch := upload.(*Upload).GetEpoch(); !hasUpload || epoch < oldest {
			oldest, hasUpload = epoch, true
		}
	}
	return oldest, hasUpload
}

// ReconfirmUploads raises the epoch of each upload that GetOldestUploadEpoch counts. One that fails keeps its epoch.
func (uploader *Uploader) ReconfirmUploads(ctx context.Context, epoch id.Epoch) {
	var confirmations sync.WaitGroup
	for open := range uploader.openUploads.Range {
		if upload := open.(*Upload); upload.GetEpoch() < epoch {
			confirmations.Go(func() {
				if upload.Reconfirm(ctx, epoch) != nil && upload.Wait(ctx) != nil && ctx.Err() == nil {
					uploader.openUploads.Delete(upload) // It has failed for good, so no commit relies on its stamps.
					uploader.EpochHolds.release(upload)
				}
			})
		}
	}
	confirmations.Wait()
}
