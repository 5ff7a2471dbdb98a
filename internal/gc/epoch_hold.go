package gc

import (
	"context"
	"encoding/binary"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/gc/gcpb"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/retention"
)

// A purge sweeps young blocks too. An absent peer stores those of its open uploads again from local copies. If it has no
// space for them, it keeps a record with the uploads' epoch in the ring instead, and the erasure waits for it.
const (
	// epochHoldKeyPrefix precedes the peer's name. The value is the epoch (4, little-endian).
	epochHoldKeyPrefix = "gc/upload/"
	// A record lasts for one cycle interval, as an ordinary cycle protects an absent peer's uploads, and at least minEpochHoldLifetime.
	minEpochHoldLifetime = time.Minute
	renewalsPerLifetime  = 4

	epochHoldRetryDelay = time.Second
	// finalReleaseTimeout limits how long a peer that stops tries to delete its record.
	finalReleaseTimeout = 2 * time.Second
)

func (c *Collector) getEpochHoldKey() string {
	return epochHoldKeyPrefix + c.config.Overlay.Self().Name
}

// runEpochHolds keeps this peer's record equal to its holds, and deletes one from before a restart.
func (c *Collector) runEpochHolds() {
	holds := c.config.Blocks.GetEpochHolds()
	hasRecord := false
	for delay := time.Duration(0); holds.Changed.WaitWithTimeout(c.lifetime, delay); {
		ctx, cancel := context.WithTimeout(c.lifetime, retention.RequestTimeout)
		epoch, hasHold, markRecorded := holds.GetLowestEpoch()
		interval, err := c.getCycleInterval(ctx)
		lifetime := max(interval, minEpochHoldLifetime)
		if err == nil && hasHold {
			hasRecord = true
			write := pointer.RecordWrite{Key: c.getEpochHoldKey(), ExpectedRevision: pointer.AnyRevision, TimeToLive: lifetime,
				Value: binary.LittleEndian.AppendUint32(nil, uint32(epoch))}
			if _, err = c.config.Ring.Commit(ctx, &pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}}); err == nil {
				markRecorded(c.config.Ring.GetEpoch())
			}
		} else if err == nil {
			err = c.deleteEpochHold(ctx)
			hasRecord = hasRecord && err != nil
		}
		cancel()
		if delay = lifetime / renewalsPerLifetime; err != nil {
			delay = epochHoldRetryDelay
		}
	}
	if hasRecord {
		ctx, cancel := context.WithTimeout(context.Background(), finalReleaseTimeout)
		defer cancel()
		_ = c.deleteEpochHold(ctx) // The next start deletes it, or it expires.
	}
}

func (c *Collector) deleteEpochHold(ctx context.Context) error {
	records, err := c.config.Ring.ReadRecords(ctx, []string{c.getEpochHoldKey()})
	if err != nil || records[0].Revision == 0 {
		return err
	}
	write := pointer.RecordWrite{Action: pointer.DeleteRecord, Key: c.getEpochHoldKey(), ExpectedRevision: records[0].Revision}
	_, err = c.config.Ring.Commit(ctx, &pointer.Transaction{RecordWrites: []pointer.RecordWrite{write}})
	return err
}

// reportEpochHolds presents all peers' records as uploads of this peer, which a coordinator of release 0.2.0 protects.
func (c *Collector) reportEpochHolds(ctx context.Context, response *gcpb.BeginResponse) {
	ctx, cancel := context.WithTimeout(ctx, beginTimeout/4)
	defer cancel()
	records, _ := c.config.Ring.ListRecords(ctx, epochHoldKeyPrefix, false) // Each other upgraded peer reports them too.
	for _, record := range records {
		if epoch := decodeEpochHold(record); response.OldestUploadEpoch == nil || epoch < *response.OldestUploadEpoch {
			response.OldestUploadEpoch = &epoch
		}
	}
}

// decodeEpochHold returns zero, which protects every block, for a malformed record.
func decodeEpochHold(record pointer.Record) uint32 {
	if len(record.Value) < 4 {
		return 0
	}
	return binary.LittleEndian.Uint32(record.Value)
}

// applyEpochHolds lowers c.epochLimit to the uploads of the peers that have a record, beyond maxUploadEpochLag, because each
// repeated purge adds two epochs. It fails if one is below minEpochLimit.
func (c *cycle) applyEpochHolds(ctx context.Context, minEpochLimit uint32) error {
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	records, err := c.config.Ring.ListRecords(ctx, epochHoldKeyPrefix, false)
	if err != nil {
		return errkind.Unavailable.Errorf("list the uploads of absent peers: %w", err)
	}
	for _, record := range records {
		name := strings.TrimPrefix(record.Key, epochHoldKeyPrefix)
		epoch, hasReplied := c.uploadEpochs[name]
		if !hasReplied {
			epoch = decodeEpochHold(record)
		}
		if c.epochLimit = min(c.epochLimit, epoch); c.epochLimit < minEpochLimit {
			return errkind.Unavailable.Errorf("nothing was erased, because peer %s is absent with a save in progress that its disk has no space to keep; "+
				"the erasure follows when it returns, or after a quarter of the retention period", name)
		}
	}
	return nil
}
