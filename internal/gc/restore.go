package gc

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"

	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/retention"
)

// A restored ring does not know the versions of the lost commits, and its epoch makes every block old. They get one
// retention period like any replaced version, so that a newer backup can still be restored.

const (
	// restoreKey is written by the first cycle after each restore. restoreHoldKey expires one retention period later,
	// and has the length of that period.
	restoreKey     = "gc/restore"
	restoreHoldKey = "gc/restore-hold"
)

// isRestoreRecent reports whether the blocks of the commits that a restore or recovery has lost are still retained.
func (c *cycle) isRestoreRecent(ctx context.Context) (bool, error) {
	restoredIndex := c.config.Ring.GetRestoredIndex()
	if restoredIndex == 0 {
		return false, nil
	}
	ctx, cancel := context.WithTimeout(ctx, retention.RequestTimeout)
	defer cancel()
	records, err := c.config.Ring.ReadRecords(ctx, []string{restoreKey, restoreHoldKey})
	period, periodErr := c.config.GetRetention(ctx)
	if err := cmp.Or(err, periodErr); err != nil {
		return false, err
	}
	value := binary.LittleEndian.AppendUint64(nil, uint64(period))
	if isHeld := records[1].Revision != 0; records[0].Revision >= restoredIndex && (!isHeld || bytes.Equal(records[1].Value, value)) {
		return isHeld, nil
	}
	_, err = c.config.Ring.Commit(ctx, &pointer.Transaction{RecordWrites: []pointer.RecordWrite{
		{Key: restoreKey, ExpectedRevision: pointer.AnyRevision},
		{Key: restoreHoldKey, ExpectedRevision: pointer.AnyRevision, Value: value, TimeToLive: period},
	}})
	return true, err
}
