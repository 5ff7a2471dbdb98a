package state

import (
	"context"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/objstorage/objstorageprovider"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/pumalo/pumalo/internal/id"
)

const (
	// A step ends once it has kept about one table file of rows, or has deleted maxStepDeletedRows.
	maxStepKeptRows    = tableFileSize / 64
	maxStepDeletedRows = 1 << 20
	stepsPerSecond     = 2

	// ingestedFileName is in the database's directory, which ignores it.
	ingestedFileName = "base.tmp"
)

// Prune deletes the history that no retained index needs, and returns the number of deleted rows. It rewrites the base
// with the needed rows of the expired generations, and then drops those. Each member prunes by itself; answers do not
// depend on how far it got. Only one call may run at a time.
func (s *Store) Prune(ctx context.Context) (rowCount int, err error) {
	s.mutex.RLock()
	stored, horizonUnixNano := s.getStoredLocked(), s.metadata.Samples[0].UnixNano
	s.mutex.RUnlock()
	if stored.Horizon == 0 {
		return 0, nil
	}
	// Each step is durable at once, so the horizon must be durable first.
	if err := s.Flush(ctx); err != nil {
		return 0, err
	}
	s.mutex.RLock()
	sources := s.generations.all[:max(1, findGeneration(s.generations.all, id.CommitIndex(stored.Horizon+1)))]
	s.mutex.RUnlock()

	pacer := rate.NewLimiter(stepsPerSecond, 1)
	for remaining := getPartitionRange(0, 1); remaining.start != remaining.end; {
		step := &pruneStep{stored: stored, bounds: remaining}
		if err := pacer.Wait(ctx); err != nil {
			return rowCount, err
		}
		if err := s.runPruneStep(ctx, sources, step); err != nil {
			return rowCount, err
		}
		rowCount, remaining.start = rowCount+step.deletedCount, step.bounds.end
	}
	if err := s.dropGenerations(ctx, sources[1:]); err != nil {
		return rowCount, err
	}
	return rowCount, errors.Join(s.database.DeleteRange(encodeTimeKey(0), encodeTimeKey(horizonUnixNano), pebble.NoSync), s.Flush(ctx))
}

func (s *Store) runPruneStep(ctx context.Context, sources []generation, step *pruneStep) error {
	view, err := s.openView(0)
	if err != nil {
		return err
	}
	view.generations = sources
	if err := errors.Join(view.scanRange(step.bounds, step.visitRow), view.close()); err != nil {
		return err
	}
	if step.finishIdentity(); step.deletedCount == 0 && len(sources) == 1 {
		return nil
	}
	if err := s.replaceBaseRange(ctx, step.bounds, step.keptRows); err != nil {
		return err
	}
	for deletions := range slices.Chunk(step.deletedDeletions, 4096) { // commits continue between the chunks
		s.mutex.Lock()
		for _, key := range deletions {
			if s.pointers.get(key.identity).Index == key.index {
				s.pointers.remove(key.identity)
			}
		}
		s.mutex.Unlock()
	}
	return nil
}

// replaceBaseRange atomically and durably makes rows the content of the base within bounds.
func (s *Store) replaceBaseRange(ctx context.Context, bounds keyRange, rows []historyRow) error {
	span := pebble.KeyRange{Start: baseGeneration.appendKey(nil, bounds.start), End: baseGeneration.appendKey(nil, bounds.end)}
	if len(rows) == 0 {
		return s.database.Excise(ctx, span)
	}
	path := s.pacedFS.PathJoin(s.config.Directory, ingestedFileName)
	file, err := s.pacedFS.Create(path, "prune")
	if err != nil {
		return err
	}
	file = vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 512 << 10})
	writer := sstable.NewWriter(objstorageprovider.NewFileWritable(file), sstable.WriterOptions{
		TableFormat: s.database.TableFormat(), BlockSize: tableBlockSize, Compression: sstable.NoCompression,
	})
	var key, value []byte
	for i := 0; i < len(rows) && err == nil; i++ {
		key, value = baseGeneration.appendKey(key[:0], rows[i].getKey()), baseGeneration.appendValue(value[:0], &linkedRow{historyRow: rows[i]})
		err = writer.Set(key, value)
	}
	if err := errors.Join(err, writer.Close()); err != nil { // Close syncs the file
		return err
	}
	s.viewSemaphore <- struct{}{}
	defer func() { <-s.viewSemaphore }()
	_, err = s.database.IngestAndExcise(ctx, []string{path}, nil, nil, span)
	return err
}

// dropGenerations removes expired, which are the oldest generations after the base, and their part of the feed.
func (s *Store) dropGenerations(ctx context.Context, expired []generation) error {
	if len(expired) == 0 {
		return nil
	}
	s.mutex.Lock()
	remaining := s.generations.all[1+len(expired):]
	s.generations.all = append([]generation{baseGeneration}, remaining...)
	s.mutex.Unlock()
	return errors.Join(s.database.Excise(ctx, pebble.KeyRange{Start: encodeFeedKey(0), End: encodeFeedKey(uint64(remaining[0]))}),
		s.database.Excise(ctx, pebble.KeyRange{Start: expired[0].appendPrefix(nil), End: remaining[0].appendPrefix(nil)}))
}

// pruneStep selects the rows to keep from the start of bounds, and moves the end of bounds to where it stops.
type pruneStep struct {
	stored       retainedSet
	bounds       keyRange
	keptRows     []historyRow
	deletedCount int

	// expiredDeletions are the current identity's deletions after which no older row is kept so far. They are kept with
	// an older row, or that would seem to be current.
	expiredDeletions []historyRow
	// deletedDeletions also leave the pointer table.
	deletedDeletions []rowKey
}

func (p *pruneStep) visitRow(row historyRow, replacingIndex id.CommitIndex) bool {
	// The next step can start at such a row, because the rows before it have no effect on it.
	if uint64(replacingIndex) > p.stored.Horizon {
		if p.finishIdentity(); len(p.keptRows) >= maxStepKeptRows || p.deletedCount >= maxStepDeletedRows {
			p.bounds.end = row.getKey()
			return false
		}
	}
	switch {
	case row.Version.IsZero() && uint64(row.Index) <= p.stored.Horizon:
		p.expiredDeletions = append(p.expiredDeletions, row)
	case p.stored.isVisible(row.identity, row.Index, replacingIndex):
		p.keptRows = append(append(p.keptRows, p.expiredDeletions...), row)
		p.expiredDeletions = p.expiredDeletions[:0]
	default:
		p.deletedCount++
	}
	return true
}

func (p *pruneStep) finishIdentity() {
	for _, row := range p.expiredDeletions {
		p.deletedDeletions = append(p.deletedDeletions, row.getKey())
	}
	p.deletedCount += len(p.expiredDeletions)
	p.expiredDeletions = p.expiredDeletions[:0]
}
