package gc

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/retention"
)

const (
	// The time of the record epochKey is the start of the current epoch. reportKey holds the last gcpb.Report.
	epochKey  = "gc/epoch"
	reportKey = "gc/report"

	// maxUploadEpochLag limits by how many epochs an abandoned upload can delay the sweep, unless it lacks local copies.
	maxUploadEpochLag = 16

	beginTimeout = 10 * time.Second
	sweepTimeout = 10 * time.Minute
	// maxActivePeers limits the peers that mark or sweep at once, and so the load on the ring and on the holders.
	maxActivePeers = 64
)

// Options modify one cycle.
type Options struct {
	// IgnoreMissingBlocks completes the mark although some root blocks or tree nodes are unreadable. The blocks below
	// them are then swept, so the affected versions stay damaged even if the missing blocks return.
	IgnoreMissingBlocks bool

	erasure *Erasure // nil in an ordinary cycle
}

// cycle is the coordinator's state.
type cycle struct {
	*Collector
	options Options
	hold    *retention.Hold
	ringID  uint64 // of the ring that has hold

	// Only blocks stamped before epochLimit are swept.
	epochLimit    uint32
	peerAddresses []string
	// uploadEpochs has, by name, the oldest upload epoch of each peer that has replied, or the maximum for none.
	uploadEpochs map[string]uint32
	copyCount    int64

	mu sync.Mutex
	// subscriptions has, by session, the peers that have received all marks of the finished partitions.
	subscriptions map[uint64]*gcpb.Subscription
	report        *gcpb.Report
}

// Collect coordinates one cycle now, after any cycle or check in progress. After an error nothing was swept.
func (c *Collector) Collect(ctx context.Context, options Options) (report *gcpb.Report, err error) {
	err = retention.RunWithHold(ctx, c.config.Ring, func(ctx context.Context, hold *retention.Hold) error {
		report, err = c.runCycle(ctx, hold, options)
		return err
	})
	return report, err
}

// GetLastReport returns the report of the cluster's last finished cycle, or nil if there was none.
func (c *Collector) GetLastReport(ctx context.Context) (*gcpb.Report, error) {
	records, err := c.config.Ring.ReadRecords(ctx, []string{reportKey})
	if err != nil || records[0].Revision == 0 {
		return nil, err
	}
	report := &gcpb.Report{}
	if err := report.UnmarshalVT(records[0].Value); err != nil {
		return nil, errkind.Corrupt.Errorf("decode ring record %s: %w", reportKey, err)
	}
	return report, nil
}

func (c *Collector) runCycle(ctx context.Context, hold *retention.Hold, options Options) (*gcpb.Report, error) {
	startTime := time.Now()
	report := &gcpb.Report{Coordinator: c.config.Overlay.Self().Name, StartUnixNano: hold.Start.Time.UnixNano()}
	state := &cycle{Collector: c, options: options, hold: hold, ringID: c.config.Ring.GetRingID(), report: report, subscriptions: map[uint64]*gcpb.Subscription{}}
	if c.config.RemoveOrphans != nil && options.erasure == nil {
		if err := c.config.RemoveOrphans(ctx); err != nil {
			c.config.Logger.Warn("garbage collection keeps files that have no name", "error", err)
		}
	}
	err := state.markAndSweep(ctx)
	report.DurationNanoseconds = int64(time.Since(startTime))
	if err == nil {
		c.cycles.WithLabelValues("success").Inc()
		c.config.Logger.Info("garbage collection finished", "epoch", report.Epoch, "duration", time.Since(startTime),
			"marked_version_count", report.MarkedVersionCount, "deleted_bytes", report.DeletedBytes, "skipped_peer_count", report.SkippedPeerCount)
	} else {
		c.cycles.WithLabelValues("failure").Inc()
		report.Error = strings.ToValidUTF8(err.Error(), "?")
	}
	value, recordErr := report.MarshalVT()
	if recordErr == nil && ctx.Err() == nil {
		recordErr = c.putRecord(ctx, reportKey, value)
	}
	if recordErr != nil {
		c.config.Logger.Warn("cannot record the garbage collection report", "error", recordErr)
	}
	return report, err
}

func (c *Collector) putRecord(ctx context.Context, key string, value []byte) error {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	write := pointer.RecordWrite{Key: key, ExpectedRevision: pointer.AnyRevision, Value: value}
	_, err := c.config.Ring.Commit(ctx, &pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}})
	return err
}

func (c *cycle) markAndSweep(ctx context.Context) (err error) {
	var epoch id.Epoch
	var minEpochLimit uint32
	if c.options.erasure == nil {
		epoch, err = c.advanceEpoch(ctx)
	} else {
		epoch, minEpochLimit, err = c.advanceEpochForErasure(ctx)
	}
	if err != nil {
		return errkind.Unavailable.Errorf("advance the garbage collection epoch: %w", err)
	}
	c.report.Epoch = uint32(epoch)
	maxEpochLimit := max(uint32(epoch), 1) - 1
	switch isRestoreRecent, err := c.isRestoreRecent(ctx); {
	case err != nil:
		return errkind.Unavailable.Errorf("read the time of the last restore: %w", err)
	case isRestoreRecent && c.options.erasure == nil:
		c.config.Logger.Info("garbage collection deletes nothing for one retention period after a restore or recovery of the ring")
		return nil
	case isRestoreRecent:
		maxEpochLimit = minEpochLimit // The purge of a restored demand covers no block of a lost commit.
	}
	if err := c.findPeers(ctx, maxEpochLimit); err != nil || len(c.subscriptions) == 0 {
		return err
	}
	if c.epochLimit < minEpochLimit {
		return errUploadNotConfirmed
	}
	if err := c.applyEpochHolds(ctx, minEpochLimit); err != nil {
		return err
	}
	if err := c.markRetained(ctx); err != nil {
		return errkind.Unavailable.Errorf("nothing was deleted, because the mark is incomplete: %w", err)
	}
	c.sweepPeers(ctx)
	return nil
}

// advanceEpoch returns an epoch that the ring has reached. An epoch lasts at least half a cycle interval, so
// that repeated cycles do not expire the uploads in progress.
func (c *cycle) advanceEpoch(ctx context.Context) (id.Epoch, error) {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	interval, intervalErr := c.getCycleInterval(ctx)
	records, err := c.config.Ring.ReadRecords(ctx, []string{epochKey})
	if err := cmp.Or(intervalErr, err); err != nil {
		return 0, err
	}
	epoch := c.config.Ring.GetEpoch()
	if records[0].Revision != 0 && c.hold.Start.Time.Sub(records[0].Time) < interval/2 {
		return epoch, nil
	}
	if err := c.putRecord(ctx, epochKey, nil); err != nil {
		return 0, err
	}
	_, err = c.config.Ring.AdvanceEpoch(ctx, epoch)
	return epoch + 1, err
}

// findPeers collects the subscriptions of the reachable peers. It sets c.epochLimit to maxEpochLimit, or lower to
// protect their uploads in progress.
func (c *cycle) findPeers(ctx context.Context, maxEpochLimit uint32) error {
	ctx, cancel := context.WithTimeout(ctx, beginTimeout)
	defer cancel()
	payload, err := (&gcpb.BeginRequest{Cycle: rand.Uint64(), EpochLimit: maxEpochLimit, IsErasing: c.options.erasure != nil, AppliesEpochHolds: true,
		RingId: c.ringID}).MarshalVT()
	if err != nil {
		return err
	}
	result, err := c.config.Overlay.MulticastToAll(ctx, beginTopic, payload)
	if err != nil {
		return fmt.Errorf("announce the cycle to the peers: %w", err)
	}
	c.epochLimit, c.uploadEpochs = maxEpochLimit, map[string]uint32{}
	hasReplied := map[overlay.ID]bool{}
	for _, reply := range result.Replies {
		var response gcpb.BeginResponse
		if hasReplied[reply.Contact.ID] || response.UnmarshalVT(reply.Payload) != nil {
			continue
		}
		if response.UsesOtherRing {
			return newOtherRingError(reply.Contact.Name)
		}
		hasReplied[reply.Contact.ID], c.uploadEpochs[reply.Contact.Name] = true, math.MaxUint32
		if !response.IsStorageless {
			c.peerAddresses = append(c.peerAddresses, reply.Contact.Address)
		}
		c.copyCount += response.GetBlockCount()
		if response.Subscription != nil {
			c.subscriptions[response.Subscription.Session] = response.Subscription
		}
		if response.OldestUploadEpoch != nil {
			c.epochLimit, c.uploadEpochs[reply.Contact.Name] = min(c.epochLimit, *response.OldestUploadEpoch), *response.OldestUploadEpoch
		}
	}
	c.epochLimit = max(c.epochLimit, max(maxEpochLimit, maxUploadEpochLag)-maxUploadEpochLag)
	c.report.PeerCount = int64(len(c.peerAddresses))
	return nil
}

// sweepPeers tells each peer with a complete mark to sweep. One that fails keeps its garbage until the next cycle.
func (c *cycle) sweepPeers(ctx context.Context) {
	var group errgroup.Group
	group.SetLimit(maxActivePeers)
	for session, subscription := range c.subscriptions {
		group.Go(func() error {
			ctx, cancel := context.WithTimeout(ctx, sweepTimeout)
			defer cancel()
			var response gcpb.SweepResponse
			request, erasure := &gcpb.SweepRequest{Session: session, EpochLimit: c.epochLimit}, c.options.erasure
			if erasure != nil {
				request.ErasureRevision, request.PurgeToken, request.Watched = uint64(erasure.revision), uint32(erasure.token), erasure.watched
			}
			err := c.config.Transport.Call(ctx, subscription.Address, sweepMethod, request, &response)
			c.mu.Lock()
			defer c.mu.Unlock()
			if err != nil {
				c.report.SkippedPeerCount++
				return fmt.Errorf("peer %s: %w", subscription.Address, err)
			}
			c.report.DeletedCopyCount += response.CopyCount
			c.report.DeletedBytes += response.ByteCount
			if erasure != nil {
				erasure.addresses[session] = subscription.Address
				erasure.UnsavedCopyCount += response.UnsavedCopyCount
				erasure.needsNextCycle = erasure.needsNextCycle || response.NeedsNextCycle
			}
			return nil
		})
	}
	if err := group.Wait(); err != nil {
		c.config.Logger.Warn("a sweep failed", "error", err)
	}
}
