package state

import (
	"context"
	"encoding/binary"
	"slices"

	"github.com/cockroachdb/pebble/v2"
)

// maxPendingRows is the number of unwritten history rows at which Apply waits for the database.
const maxPendingRows = 1 << 21

const maxReservedRows = 1 << 16

type timeRow struct {
	unixNano    int64
	commitIndex uint64
}

// pendingWrites is what has changed in memory since the last write to the database.
type pendingWrites struct {
	hasChanges bool
	history    []linkedRow
	generation generation // of history; takePending sets it
	feed       []feedRow
	times      []timeRow
	recordKeys map[string]struct{}
	sessionIDs map[sessionID]struct{}
}

func newPendingWrites() pendingWrites {
	return pendingWrites{recordKeys: map[string]struct{}{}, sessionIDs: map[sessionID]struct{}{}}
}

func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	data, _ := message.MarshalVT() // generated marshalers do not fail
	return data
}

// WritePending writes every applied change to the database as one atomic, unsynced batch.
func (s *Store) WritePending() error {
	s.writeSemaphore <- struct{}{}
	defer func() { <-s.writeSemaphore }()
	if s.writeErr != nil {
		return s.writeErr
	}

	// The next rows go into slices of the last size, so that no commit waits while they grow.
	next := newPendingWrites()
	next.history, next.feed = make([]linkedRow, 0, s.lastRowCount+s.lastRowCount/4), make([]feedRow, 0, s.lastRowCount+s.lastRowCount/4)

	// Set and Delete fail only on an indexed batch.
	batch := s.database.NewBatch()
	defer batch.Close()
	pending, commitIndex := s.takePending(batch, next)
	s.lastRowCount = min(len(pending.feed), len(pending.history), maxReservedRows)
	if !pending.hasChanges {
		return nil
	}
	// The memtable inserts ascending keys faster than random ones.
	slices.SortFunc(pending.history, func(first, second linkedRow) int { return first.getKey().compare(second.getKey()) })
	var key, value []byte
	for _, row := range pending.history {
		key, value = pending.generation.appendKey(key[:0], row.getKey()), pending.generation.appendValue(value[:0], &row)
		_ = batch.Set(key, value, nil)
	}
	writeFeedRows(batch, pending.feed)
	for _, row := range pending.times {
		_ = batch.Set(encodeTimeKey(row.unixNano), binary.BigEndian.AppendUint64(value[:0], row.commitIndex), nil)
	}
	if s.writeErr = batch.Commit(pebble.NoSync); s.writeErr != nil {
		return s.writeErr
	}
	s.writtenIndex.Store(commitIndex)
	return nil
}

// takePending replaces the pending writes by next, and adds the metadata, records and sessions among them to batch.
func (s *Store) takePending(batch *pebble.Batch, next pendingWrites) (pending pendingWrites, commitIndex uint64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if !s.pending.hasChanges {
		return pendingWrites{}, 0
	}
	pending, s.pending = s.pending, next
	pending.generation = s.generations.addRows(len(pending.history), s.metadata)
	_ = batch.Set([]byte{prefixMetadata}, encodeMessage(s.metadata), nil)
	for recordKey := range pending.recordKeys {
		key := append([]byte{prefixRecord}, recordKey...)
		if record := s.records.get(key[1:]); record != nil {
			_ = batch.Set(key, encodeMessage(record), nil)
		} else {
			_ = batch.Delete(key, nil)
		}
	}
	for changedID := range pending.sessionIDs {
		key := append([]byte{prefixSession}, changedID[:]...)
		if session := s.sessions[changedID]; session != nil {
			_ = batch.Set(key, encodeMessage(session), nil)
		} else {
			_ = batch.Delete(key, nil)
		}
	}
	return pending, s.metadata.CommitIndex
}

// Flush makes every applied entry durable, so that the Raft log no longer needs it.
func (s *Store) Flush(ctx context.Context) error {
	logIndex := s.GetSummary().Applied.Index
	if err := s.WritePending(); err != nil {
		return err
	}
	if err := flushDatabase(ctx, s.health, s.database); err != nil {
		return err
	}
	s.durableIndex.Store(logIndex)
	return nil
}

// GetDurableIndex returns a log index up to which a restart needs no entries.
func (s *Store) GetDurableIndex() uint64 { return s.durableIndex.Load() }
