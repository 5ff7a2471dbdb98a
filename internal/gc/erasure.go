package gc

import (
	"cmp"
	"context"
	"sync"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/replication/purgefence"
	"github.com/pumalo/pumalo/internal/retention"
)

// An erasure follows a purge. It is a cycle whose epoch limit is above the stamp of every purged block, and after which
// each peer removes the bytes of all garbage from its files and caches. The record erasureKey demands one of every peer,
// so a peer that has missed it starts another (eraser.go). This file has the coordinator's side.
const erasureKey = pointer.ErasureKey

// sweptKey is written after each erasing cycle, so the reachable peers have swept for every demand with a lower revision.
const sweptKey = "gc/swept"

// MaxWatchedCount limits the hashes that Erase reports on.
const MaxWatchedCount = 1 << 18

// maxErasureCycleCount allows a second cycle for each peer, and a third for a peer that has returned during the second.
const maxErasureCycleCount = 3

// NewErasureDemand returns the record write that makes every peer erase. It belongs in the transaction of the tombstones,
// under the retention hold.
func (c *Collector) NewErasureDemand() pointer.RecordWrite {
	value, _ := (&gcpb.ErasureDemand{Epoch: uint32(c.config.Ring.GetEpoch())}).MarshalVT() // an integer always encodes
	return pointer.RecordWrite{Key: erasureKey, ExpectedRevision: pointer.AnyRevision, Value: value}
}

// RepeatErasure makes every peer erase again, for blocks with purged content that were stored or stamped after their purge.
func (c *Collector) RepeatErasure(ctx context.Context) error {
	for {
		// The read updates this peer's epoch, so the token of the new demand is at least that of the one it replaces.
		records, err := c.config.Ring.ReadRecords(ctx, []string{erasureKey})
		if err != nil {
			return err
		}
		write := c.NewErasureDemand()
		write.ExpectedRevision = records[0].Revision
		_, err = c.config.Ring.Commit(ctx, &pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}})
		if errkind.Of(err) != errkind.Stale {
			return err
		}
	}
}

// decodeDemand returns the token of the last purge, which is zero if there was none.
func decodeDemand(record pointer.Record) (purgefence.Token, error) {
	var demand gcpb.ErasureDemand
	if err := demand.UnmarshalVT(record.Value); err != nil {
		return 0, errkind.Corrupt.Errorf("decode ring record %s: %w", erasureKey, err)
	}
	if record.Revision == 0 {
		return 0, nil
	}
	return purgefence.Token(demand.Epoch + 1), nil
}

// Erasure is a cycle whose peers have swept, and are erasing.
type Erasure struct {
	Report *gcpb.Report
	// SharingVersions has, for some of the identities that retain a watched block or content, one such version.
	SharingVersions map[id.Identity]id.Version
	// UnsavedCopyCount counts the copies of watched blocks that no version contains, but that an upload in progress has stamped.
	UnsavedCopyCount int64

	collector      *Collector
	revision       id.CommitIndex // of the demand
	token          purgefence.Token
	needsNextCycle bool
	watched        []uint64
	addresses      map[uint64]string // of the peers that have swept, by session
}

// Erase runs the cycle that the last demand asks for. watched has hashes of purged blocks and inline contents.
func (c *Collector) Erase(ctx context.Context, hold *retention.Hold, watched []id.Hash) (*Erasure, error) {
	erasure := &Erasure{collector: c, SharingVersions: map[id.Identity]id.Version{}}
	for _, hash := range watched[:min(len(watched), MaxWatchedCount)] {
		erasure.watched = append(erasure.watched, getFingerprint(hash))
	}
	for index := 0; index == 0 || erasure.needsNextCycle && index < maxErasureCycleCount; index++ {
		erasure.addresses, erasure.UnsavedCopyCount, erasure.needsNextCycle = map[uint64]string{}, 0, false
		report, err := c.runCycle(ctx, hold, Options{erasure: erasure})
		if err != nil {
			return nil, err
		}
		report.DeletedBytes += erasure.Report.GetDeletedBytes()
		erasure.Report = report
	}
	erasure.callPeers(ctx, false)
	if err := c.putRecord(ctx, sweptKey, nil); err != nil {
		c.config.Logger.Warn("cannot record the erasure, so the next new peer will repeat it", "error", err)
	}
	return erasure, nil
}

// Wait returns once the peers have erased, and counts those that failed in Report. It needs no hold.
func (e *Erasure) Wait(ctx context.Context) error {
	leaves := e.collector.config.Overlay.MulticastToLeaves(ctx, applyPurgesTopic, nil) // The holders are erasing meanwhile.
	e.Report.PeerCount += int64(leaves.ReachedCount)
	e.Report.SkippedPeerCount += int64(leaves.ReachedCount - len(leaves.Replies))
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
	token, err := decodeDemand(records[0])
	c.options.erasure.revision, c.options.erasure.token, minEpochLimit = records[0].Revision, token, uint32(token)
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
