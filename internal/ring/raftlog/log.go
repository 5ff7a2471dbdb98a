// Package raftlog is a ring member's Raft log: checksummed segment files, with every retained entry also in memory.
package raftlog

import (
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/ring/recovery"
)

const (
	maxSegmentSize    = 16 << 20
	maxSegmentEntries = 4096

	// A small write that extends the file is followed by paddingSize zeros. The next writes then change no file
	// metadata, which makes their syncs faster (journal/ring-log.md).
	paddingSize        = 128 << 10
	maxPaddedWriteSize = 2 << 10

	// entryOverhead approximates the memory that an entry takes besides its data.
	entryOverhead = 160
)

type segment struct {
	number     uint64
	previous   recovery.Position
	size       int64
	entryCount int
}

// Log is not safe for concurrent use, except for Entries. After a failed write it must be closed.
type Log struct {
	// Entries holds the synced entries. Only Log changes it.
	Entries *raft.MemoryStorage

	fs        vfs.FS
	directory string
	segments  []segment
	file      vfs.File // of the last segment; nil until the first write, so a torn segment is never appended to
	fileSize  int64    // with padding
	buffer    []byte
	state     State
	last      recovery.Position

	membershipChangeIndex uint64
}

// GetMembershipChangeIndex returns the index of the last membership change that was read or appended, or zero.
func (l *Log) GetMembershipChangeIndex() uint64 { return l.membershipChangeIndex }

// GetState returns the last state that was written. It is zero for a new log.
func (l *Log) GetState() State { return l.state }

// GetLast returns the position of the last entry.
func (l *Log) GetLast() recovery.Position { return l.last }

// Append durably writes entries, which replace any from their first index on, and then state.
func (l *Log) Append(entries []*raftpb.Entry, state State) error {
	if l.file == nil || l.getLastSegment().size >= maxSegmentSize || l.getLastSegment().entryCount >= maxSegmentEntries {
		if err := l.createSegment(segmentHeader{Previous: l.last, State: l.state}); err != nil {
			return err
		}
	}
	l.buffer = l.buffer[:0]
	if state.Term != l.state.Term {
		// A torn write must not leave entries of a later term than the stored one.
		early := l.state
		early.Term, early.Vote = state.Term, state.Vote
		l.buffer = appendStructRecord(l.buffer, recordState, early)
	}
	for _, entry := range entries {
		l.buffer = appendEntryRecord(l.buffer, entry)
	}
	l.buffer = appendStructRecord(l.buffer, recordState, state)
	if err := l.writeBuffer(); err != nil {
		return err
	}
	l.state = state
	return l.addEntries(entries)
}

func (l *Log) addEntries(entries []*raftpb.Entry) error {
	if len(entries) == 0 {
		return nil
	}
	for _, entry := range entries {
		if entry.GetType() != raftpb.EntryNormal {
			l.membershipChangeIndex = entry.GetIndex()
		}
	}
	last := entries[len(entries)-1]
	l.last = recovery.Position{Term: last.GetTerm(), Index: last.GetIndex()}
	l.getLastSegment().entryCount += len(entries)
	return l.Entries.Append(entries)
}

// Reset durably replaces the log, and Entries, with an empty one that continues after base.
func (l *Log) Reset(base recovery.Position, state State) error {
	if err := l.createSegment(segmentHeader{Previous: base, IsReset: true, State: state}); err != nil {
		return err
	}
	l.state = state
	return errors.Join(l.resetEntries(base), l.removeSegments(len(l.segments)-1))
}

func (l *Log) resetEntries(base recovery.Position) error {
	l.Entries, l.last = raft.NewMemoryStorage(), base
	return l.Entries.ApplySnapshot(&raftpb.Snapshot{Metadata: &raftpb.SnapshotMetadata{Index: &base.Index, Term: &base.Term}})
}

func (l *Log) getLastSegment() *segment { return &l.segments[len(l.segments)-1] }

func (l *Log) getSegmentPath(number uint64) string {
	return l.fs.PathJoin(l.directory, fmt.Sprintf(segmentNameFormat, number))
}

func (l *Log) getNextSegmentNumber() uint64 {
	if len(l.segments) == 0 {
		return 1
	}
	return l.getLastSegment().number + 1
}

func (l *Log) createSegment(header segmentHeader) error {
	number := l.getNextSegmentNumber()
	if err := l.Close(); err != nil {
		return err
	}
	file, err := l.fs.Create(l.getSegmentPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	l.file, l.fileSize = file, 0
	l.segments = append(l.segments, segment{number: number, previous: header.Previous})
	header.FormatVersion = formatVersion
	l.buffer = appendStructRecord(l.buffer[:0], recordSegmentHeader, header)
	if err := l.writeBuffer(); err != nil {
		return err
	}
	return atomicfile.SyncDirectory(l.fs, l.directory)
}

func (l *Log) writeBuffer() error {
	current := l.getLastSegment()
	end := current.size + int64(len(l.buffer))
	if end > l.fileSize && len(l.buffer) <= maxPaddedWriteSize {
		l.buffer = append(l.buffer, make([]byte, paddingSize)...)
	}
	if _, err := l.file.WriteAt(l.buffer, current.size); err != nil {
		return err
	}
	l.fileSize = max(l.fileSize, current.size+int64(len(l.buffer)))
	current.size = end
	return l.file.SyncData()
}

// GetSizeAfter returns the approximate bytes of memory of the segments that hold entries after index.
func (l *Log) GetSizeAfter(index uint64) int64 {
	var size int64
	for _, counted := range slices.Backward(l.segments) {
		size += counted.getMemorySize()
		if counted.previous.Index <= index {
			break
		}
	}
	return size
}

// FindTruncationIndex returns the index through which the log must be truncated to take about maxSize bytes.
func (l *Log) FindTruncationIndex(maxSize int64) uint64 {
	for _, kept := range slices.Backward(l.segments) {
		if maxSize -= kept.getMemorySize(); maxSize < 0 {
			return kept.previous.Index
		}
	}
	return 0
}

func (s segment) getMemorySize() int64 { return s.size + int64(s.entryCount)*entryOverhead }

// Truncate drops the leading segments that hold no entry after index, which must be committed. It returns a function
// that removes their files, which may run concurrently with other methods.
func (l *Log) Truncate(index uint64) (removeFiles func() error) {
	count := 0
	for i, candidate := range l.segments {
		// A segment can become the first only if the entry before it was not replaced later.
		if term, err := l.Entries.Term(candidate.previous.Index); err == nil && term == candidate.previous.Term && candidate.previous.Index <= index {
			count = i
		}
	}
	if count > 0 {
		_ = l.Entries.Compact(l.segments[count].previous.Index) // fails only if there is no entry to drop
	}
	return l.detachSegments(count)
}

func (l *Log) removeSegments(count int) error { return l.detachSegments(count)() }

func (l *Log) detachSegments(count int) (removeFiles func() error) {
	detached := l.segments[:count]
	l.segments = l.segments[count:]
	return func() error {
		// The newest goes first, durably. Open then ignores whatever a crash leaves before the gap, which need not be
		// a valid start of a log.
		for i, obsolete := range slices.Backward(detached) {
			err := l.fs.Remove(l.getSegmentPath(obsolete.number))
			if err == nil && i == len(detached)-1 {
				err = atomicfile.SyncDirectory(l.fs, l.directory)
			}
			if err != nil {
				return err
			}
		}
		return nil
	}
}

// Close closes the open segment file.
func (l *Log) Close() error {
	file := l.file
	if l.file = nil; file == nil {
		return nil
	}
	return file.Close()
}
