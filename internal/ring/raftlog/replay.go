package raftlog

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"hash/crc32"
	"io"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/errkind"
)

const segmentNameFormat = "%016x.log"

// Open reads the log in directory, which it creates if necessary. A damaged record in the last segment ends the log,
// and sets State.IsDamaged unless it may be a torn write; the caller must not assume that the log is complete. Damage elsewhere,
// or in the header of the only segment after a truncation, is errkind.Corrupt.
func Open(fs vfs.FS, directory string) (*Log, error) {
	if err := fs.MkdirAll(directory, 0o700); err != nil {
		return nil, err
	}
	if err := atomicfile.SyncDirectory(fs, fs.PathDir(directory)); err != nil {
		return nil, err
	}
	names, err := fs.List(directory)
	if err != nil {
		return nil, err
	}
	var numbers []uint64
	for _, name := range names {
		var number uint64
		if _, err := fmt.Sscanf(name, segmentNameFormat, &number); err == nil && name == fmt.Sprintf(segmentNameFormat, number) {
			numbers = append(numbers, number)
		}
	}
	slices.Sort(numbers)
	l := &Log{Entries: raft.NewMemoryStorage(), fs: fs, directory: directory}
	obsoleteCount := 0
	for i, number := range numbers {
		if i > 0 && number != numbers[i-1]+1 {
			obsoleteCount = i // a crash undid the removal of the segments before the gap
		}
	}
	for _, number := range numbers[obsoleteCount:] {
		if err := l.replaySegment(number, number == numbers[len(numbers)-1]); err != nil {
			return nil, fmt.Errorf("log segment %s: %w", l.getSegmentPath(number), err)
		}
	}
	// Only a valid log after the gap proves that these are obsolete.
	for _, number := range numbers[:obsoleteCount] {
		if err := fs.Remove(l.getSegmentPath(number)); err != nil {
			return nil, err
		}
	}
	return l, atomicfile.SyncDirectory(fs, directory)
}

// readSegment returns only what is durable.
func (l *Log) readSegment(number uint64) ([]byte, error) {
	file, err := l.fs.OpenReadWrite(l.getSegmentPath(number), vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	if err := atomicfile.SyncAndEvict(file); err != nil {
		return nil, err
	}
	return io.ReadAll(file)
}

func (l *Log) replaySegment(number uint64, isLast bool) error {
	data, err := l.readSegment(number)
	if err != nil {
		return err
	}
	recordType, payload, rest := splitRecord(data)
	// Only the segment that createSegment would create next can be torn at creation. Any other would stay in the
	// directory, and the next Open would take the segments before it for obsolete.
	if recordType == 0 && isLast && number == l.getNextSegmentNumber() {
		return nil
	}
	if len(payload) >= 4 && binary.BigEndian.Uint32(payload) != formatVersion {
		return errkind.Unsupported.Errorf("format version is %d, expected %d", binary.BigEndian.Uint32(payload), formatVersion)
	}
	var header segmentHeader
	if _, err := binary.Decode(payload, binary.BigEndian, &header); err != nil || recordType != recordSegmentHeader {
		return errkind.Corrupt.Errorf("the segment header is damaged")
	}
	if header.IsReset || len(l.segments) == 0 {
		if err := l.removeSegments(len(l.segments)); err != nil {
			return err
		}
		if err := l.resetEntries(header.Previous); err != nil {
			return errkind.Corrupt.Errorf("start the log at %+v: %w", header.Previous, err)
		}
	} else if header.Previous != l.last {
		return errkind.Corrupt.Errorf("the previous segment ends at %+v, expected %+v", l.last, header.Previous)
	}
	l.state = header.State
	l.segments = append(l.segments, segment{number: number, previous: header.Previous, size: int64(len(data))})
	for {
		remainder := rest
		if recordType, payload, rest = splitRecord(rest); recordType == 0 {
			l.state.IsDamaged = l.state.IsDamaged || isLast && hasLaterWrite(remainder)
			return nil
		}
		if err := l.replayRecord(recordType, payload); err != nil {
			return err
		}
	}
}

// hasLaterWrite reports whether the invalid record at the start of data was synced, and so is no torn write. A write has at
// most one state record after its first record.
func hasLaterWrite(data []byte) bool {
	sizeAndType := append(binary.BigEndian.AppendUint32(nil, uint32(binary.Size(State{}))), recordState)
	for stateCount := 0; stateCount < 2; data = data[1:] {
		offset := bytes.Index(data[min(crc32.Size, len(data)):], sizeAndType)
		if offset < 0 {
			return false
		}
		data = data[offset:]
		if recordType, _, _ := splitRecord(data); recordType == recordState {
			stateCount++
		}
	}
	return true
}

func (l *Log) replayRecord(recordType byte, payload []byte) error {
	switch recordType {
	case recordState:
		if _, err := binary.Decode(payload, binary.BigEndian, &l.state); err == nil {
			return nil
		}
	case recordEntry:
		firstIndex, _ := l.Entries.FirstIndex()
		if entry := decodeEntry(payload); entry != nil && entry.GetIndex() >= firstIndex && entry.GetIndex() <= l.last.Index+1 {
			return l.addEntries([]*raftpb.Entry{entry})
		}
	}
	return errkind.Corrupt.Errorf("invalid record of type %d and %d bytes after entry %d", recordType, len(payload), l.last.Index)
}
