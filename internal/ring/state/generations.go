package state

import (
	"encoding/binary"
	"errors"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

// generation is a key prefix for the history rows from this commit index until the next generation's. Only the newest
// one receives rows, so compactions leave the others alone, and pruning drops whole files (journal/ring-state.md).
// Each member chooses its generations by itself.
type generation id.CommitIndex

const (
	// baseGeneration has the rows that outlived their generation. Only Prune writes it. It may also have copies of rows
	// whose generation is still to be dropped.
	baseGeneration generation = 0

	// A generation ends at maxGenerationRows, or after this fraction of the retention period.
	maxGenerationRows       = 1 << 22
	generationsPerRetention = 16
)

type generationList struct {
	all []generation // ascending, from the base on; never changed in place

	// Of the newest generation.
	rowCount                int
	startElapsedNanoseconds int64
}

// load lists the generations in database, and starts a new one.
func (l *generationList) load(database *pebble.DB, metadata *ringpb.Metadata) error {
	iterator, err := database.NewIter(&pebble.IterOptions{LowerBound: []byte{prefixGeneration}, UpperBound: []byte{prefixGeneration + 1}})
	if err != nil {
		return err
	}
	l.all = []generation{baseGeneration}
	for iterator.SeekGE((l.getNewest() + 1).appendPrefix(nil)) {
		key := iterator.Key()
		if len(key) < generationPrefixSize || binary.BigEndian.Uint64(key[1:]) > metadata.CommitIndex {
			return errors.Join(errkind.Corrupt.Errorf("key %x has no generation up to commit index %d", key, metadata.CommitIndex), iterator.Close())
		}
		l.all = append(l.all, generation(binary.BigEndian.Uint64(key[1:])))
	}
	l.startGeneration(metadata)
	return iterator.Close()
}

func (l *generationList) getNewest() generation { return l.all[len(l.all)-1] }

func (l *generationList) startGeneration(metadata *ringpb.Metadata) {
	l.all = append(l.all, generation(metadata.CommitIndex+1))
	l.rowCount, l.startElapsedNanoseconds = 0, metadata.ElapsedNanoseconds
}

// addRows returns the generation of the rowCount unwritten rows, which end at the commit index of metadata.
func (l *generationList) addRows(rowCount int, metadata *ringpb.Metadata) generation {
	target := l.getNewest()
	switch l.rowCount += rowCount; {
	case l.rowCount == 0:
		l.startElapsedNanoseconds = metadata.ElapsedNanoseconds
	case l.rowCount >= maxGenerationRows, metadata.ElapsedNanoseconds-l.startElapsedNanoseconds > metadata.RetentionNanoseconds/generationsPerRetention:
		l.startGeneration(metadata)
	}
	return target
}

// findGeneration returns the position in generations of the one that covers index.
func findGeneration(generations []generation, index id.CommitIndex) int {
	position, isStart := slices.BinarySearch(generations, generation(index))
	if isStart {
		return position
	}
	return position - 1
}
