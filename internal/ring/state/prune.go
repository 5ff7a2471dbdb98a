package state

import (
	"context"
	"errors"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	// prunePartitionCount bounds how long one iterator keeps obsolete files and memtables alive.
	prunePartitionCount = 256
	pruneBatchRows      = 4096
)

// Prune deletes the history that no retained index needs, and returns the number of deleted rows. Each member prunes
// by itself; answers do not depend on how far it got. The work is spread over duration, because a burst of deletions
// causes a burst of compactions on the log's disk.
func (s *Store) Prune(ctx context.Context, duration time.Duration) (rowCount int, err error) {
	s.mutex.RLock()
	stored, horizonUnixNano := s.getStoredLocked(), s.metadata.Samples[0].UnixNano
	s.mutex.RUnlock()
	// The horizon enters the database before the deletions, so no flush has the deletions without it.
	if err := s.WritePending(); err != nil || stored.Horizon == 0 {
		return 0, err
	}
	sweep := &pruneSweep{store: s, stored: stored, batch: s.database.NewBatch()}
	defer func() { _ = sweep.batch.Close() }()
	pacer := rate.NewLimiter(rate.Every(duration/prunePartitionCount), 1)
	for partition := range uint32(prunePartitionCount) {
		start, end := getPartitionStart(partition, prunePartitionCount), getPartitionStart(partition+1, prunePartitionCount)
		err := s.scanHistory(0, start, end, sweep.visitRow)
		if err := errors.Join(err, sweep.err, pacer.Wait(ctx)); err != nil {
			return sweep.rowCount, err
		}
		sweep.finishIdentity()
	}
	_ = sweep.batch.DeleteRange(encodeTimeKey(0), encodeTimeKey(horizonUnixNano), nil)
	if sweep.commitBatch(); sweep.err != nil {
		return sweep.rowCount, sweep.err
	}
	return sweep.rowCount, s.Flush(ctx)
}

// pruneSweep is one pass over the history.
type pruneSweep struct {
	store    *Store
	stored   *ringpb.RetainedIndexes
	batch    *pebble.Batch
	key      []byte
	rowCount int
	err      error

	// expiredDeletions are the current identity's deletions after which no older row is kept so far. They are deleted
	// after the older rows, or a crash could bring a deleted file back.
	expiredDeletions []historyRow
	// batchDeletions are the deletions in batch, which also leave the pointer table.
	batchDeletions []historyRow
}

func (p *pruneSweep) visitRow(row historyRow, replacingIndex id.CommitIndex) bool {
	if replacingIndex == notReplaced {
		p.finishIdentity()
	}
	switch {
	case row.Version.IsZero() && uint64(row.Index) <= p.stored.Horizon:
		p.expiredDeletions = append(p.expiredDeletions, row)
	case isVisible(p.stored, row.Index, replacingIndex):
		p.expiredDeletions = p.expiredDeletions[:0]
	default:
		p.deleteRow(row)
	}
	return p.err == nil
}

func (p *pruneSweep) finishIdentity() {
	for _, row := range p.expiredDeletions {
		p.batchDeletions = append(p.batchDeletions, row)
		p.deleteRow(row)
	}
	p.expiredDeletions = p.expiredDeletions[:0]
}

func (p *pruneSweep) deleteRow(row historyRow) {
	p.key = appendHistoryKey(p.key[:0], row.identity, row.Index)
	_ = p.batch.Delete(p.key, nil) // fails only on an indexed batch
	if p.rowCount++; p.batch.Count() >= pruneBatchRows {
		p.commitBatch()
	}
}

func (p *pruneSweep) commitBatch() {
	if p.err == nil {
		p.err = p.batch.Commit(pebble.NoSync)
	}
	if p.err != nil {
		return
	}
	p.batch.Reset()
	p.store.mutex.Lock()
	defer p.store.mutex.Unlock()
	for _, row := range p.batchDeletions {
		if p.store.pointers.get(row.identity).Index == row.Index {
			p.store.pointers.remove(row.identity)
		}
	}
	p.batchDeletions = p.batchDeletions[:0]
}
