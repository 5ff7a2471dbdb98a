package gc

import (
	"cmp"
	"context"
	"sync"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/retention"
)

// An erasure follows a purge. It is a cycle whose epoch limit is above the stamp of every purged block, and after which
// each peer removes the bytes of all garbage from its files and caches. The record erasureKey demands one of every peer,
// so a peer that has missed it starts another (eraser.go). This file has the coordinator's side.
const erasureKey = "gc/erasure"

// MaxWatchedCount limits the hashes that Erase reports on.
const MaxWatchedCount = 1 << 18

// NewErasureDemand returns the record write that makes every peer erase. It belongs in the transaction of the tombstones,
// under the retention hold.
func (c *Collector) NewErasureDemand() pointer.RecordWrite {
	value, _ := (&gcpb.ErasureDemand{Epoch: uint32(c.config.Ring.GetEpoch())}).MarshalVT() // an integer always encodes
	return pointer.RecordWrite{Key: erasureKey, ExpectedRevision: pointer.AnyRevision, Value: value}
}

// Erasure is a cycle whose peers have swept, and are erasing.
type Erasure struct {
	Report *gcpb.Report
	// SharingVersions has, for some of the identities that retain a watched block or content, one such version.
	SharingVersions map[id.Identity]id.Version
	// UnsavedCopyCount counts the copies of watched blocks that no version contains, but that an upload in progress has stamped.
	UnsavedCopyCount int64

	collector *Collector
	revision  id.CommitIndex // of the demand
	watched   []uint64
	addresses map[uint64]string // of the peers that have swept, by session
}

// Erase runs the cycle that the last demand asks for. watched has hashes of purged blocks and inline contents.
func (c *Collector) Erase(ctx context.Context, hold *retention.Hold, watched []id.Hash) (*Erasure, error) {
	erasure := &Erasure{collector: c, SharingVersions: map[id.Identity]id.Version{}, addresses: map[uint64]string{}}
	for _, hash := range watched[:min(len(watched), MaxWatchedCount)] {
		erasure.watched = append(erasure.watched, getFingerprint(hash))
	}
	var err error
	if erasure.Report, err = c.runCycle(ctx, hold, Options{erasure: erasure}); err != nil {
		return nil, err
	}
	// No peer erases before all have swept, or it could receive the blocks again.
	erasure.callPeers(ctx, false)
	return erasure, nil
}

// Wait returns once the peers have erased, and counts those that failed in Report. It needs no hold.
func (e *Erasure) Wait(ctx context.Context) error {
	e.callPeers(ctx, true)
	return ctx.Err()
}

func (e *Erasure) callPeers(ctx context.Context, waits bool) {
	if !waits {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, retention.RequestTimeout)
		defer cancel()
	}
	var calls sync.WaitGroup
	failedSessions := make(chan uint64, len(e.addresses))
	for session, address := range e.addresses {
		calls.Go(func() {
			if err := e.collector.config.Transport.Call(ctx, address, eraseMethod, &gcpb.EraseRequest{Session: session, Waits: waits}, &gcpb.Empty{}); err != nil {
				e.collector.config.Logger.Warn("a peer has not confirmed its erasure", "address", address, "error", err)
				failedSessions <- session
			}
		})
	}
	calls.Wait()
	close(failedSessions)
	for session := range failedSessions {
		delete(e.addresses, session)
		e.Report.SkippedPeerCount++
	}
}

// advanceEpochForErasure returns an epoch that the ring has reached, and the lowest epoch limit that the demand allows.
func (c *cycle) advanceEpochForErasure(ctx context.Context) (epoch id.Epoch, minEpochLimit uint32, err error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	records, err := c.config.Ring.ReadRecords(ctx, []string{erasureKey})
	if err != nil {
		return 0, 0, err
	}
	var demand gcpb.ErasureDemand
	if err := demand.UnmarshalVT(records[0].Value); err != nil {
		return 0, 0, errkind.Corrupt.Errorf("decode ring record %s: %w", erasureKey, err)
	}
	c.options.erasure.revision, minEpochLimit = records[0].Revision, demand.Epoch+1
	for epoch = c.config.Ring.GetEpoch(); uint32(epoch) <= minEpochLimit && err == nil; epoch++ {
		_, err = c.config.Ring.AdvanceEpoch(ctx, epoch)
		err = cmp.Or(err, c.putRecord(ctx, epochKey, nil))
	}
	return epoch, minEpochLimit, err
}

var errUploadNotConfirmed = errkind.Unavailable.Errorf("nothing was erased, because a save in progress could not confirm its blocks in time")

// addSharingVersions needs cycle.mu. e may be nil.
func (e *Erasure) addSharingVersions(versions []*gcpb.SharingVersion) {
	for _, sharing := range versions {
		identity, identityErr := id.IdentityFromBytes(sharing.Identity)
		hash, hashErr := id.HashFromBytes(sharing.Version)
		if e != nil && cmp.Or(identityErr, hashErr) == nil && len(e.SharingVersions) < maxSharingCount {
			e.SharingVersions[identity] = id.Version(hash)
		}
	}
}

// getWatched returns nil in an ordinary cycle.
func (e *Erasure) getWatched() []uint64 {
	if e == nil {
		return nil
	}
	return e.watched
}
