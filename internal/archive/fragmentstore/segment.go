package fragmentstore

import (
	"bufio"
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"math"
	"slices"
	"sort"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/archive/fragment"
	"github.com/pumalo/pumalo/internal/atomicfile"
	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

// Integers are little-endian and checksums are CRC-32C.
//
//	segment file:  fragment ... | entry ... | entry count (4) | checksum of the entries (4) | "PUMALOF1"
//	entry:         fragment header | offset (4) | ordinal (4)
//	deletion file: one bit for each ordinal | checksum (4)
//
// The entries are sorted by block hash, and are absent until the segment is sealed.
const (
	segmentSuffix  = ".fragments"
	deletionSuffix = ".deleted"
	trailerMagic   = "PUMALOF1"
	trailerSize    = 16
	entrySize      = fragment.HeaderSize + 8
	entriesPerPage = 64
	// maxSegmentEntries bounds the memory of the active segment's entries.
	maxSegmentEntries = 1 << 16
)

var checksumTable = crc32.MakeTable(crc32.Castagnoli)

// entry locates a fragment in its segment. Its ordinal counts the fragments before it.
type entry struct {
	fragment.Header
	offset, ordinal uint32
}

// GetFragmentDiskBytes returns the space of a fragment and its entry.
func GetFragmentDiskBytes(h fragment.Header) int64 { return int64(h.GetSize() + entrySize) }

func (e entry) getDiskBytes() int64 { return GetFragmentDiskBytes(e.Header) }

// page is all that memory keeps of entriesPerPage sealed entries.
type page struct {
	firstPrefix uint64
	checksum    uint32
}

func getPrefix(hash id.Hash) uint64 { return binary.BigEndian.Uint64(hash[:]) }

// segment is one file of the log.
type segment struct {
	number uint32
	file   vfs.File
	cipher *encryption.Cipher // of what follows the header of each fragment
	// end is the offset of the next fragment or, in a sealed segment, of the entries.
	end        int64
	entryCount int
	entries    []entry // in the order of the log, until the segment is sealed
	pages      []page  // once it is sealed
	deleted    []byte  // a bit for each ordinal; missing bytes are zero
	liveBytes  int64
	// mustRewrite is set by Erase.
	mustRewrite bool
	// syncedCount entries of an unsealed segment are durable.
	syncedCount int
	syncError   error // the first failed sync
	// isSuspect is set when the index is damaged.
	isSuspect atomic.Bool
	// readErrorTime is when the first read failed since the scrub last read the whole segment, or nil.
	readErrorTime atomic.Pointer[time.Time]
}

func (s *segment) getName() string { return fmt.Sprintf("%010d", s.number) }

func (s *segment) getFileName(suffix string) string {
	return s.getName() + s.cipher.GetLabel() + suffix
}

func (s *segment) getDiskBytes() int64 { return s.end + int64(s.entryCount)*entrySize }

func (s *segment) isDeleted(e entry) bool {
	return int(e.ordinal/8) < len(s.deleted) && s.deleted[e.ordinal/8]>>(e.ordinal%8)&1 == 1
}

func (s *segment) markDeleted(e entry) {
	s.deleted = append(s.deleted, make([]byte, max(0, int(e.ordinal/8)+1-len(s.deleted)))...)
	s.deleted[e.ordinal/8] |= 1 << (e.ordinal % 8)
}

func (s *segment) addEntry(h fragment.Header) entry {
	e := entry{h, uint32(s.end), uint32(s.entryCount)}
	s.entries, s.entryCount, s.end = append(s.entries, e), s.entryCount+1, s.end+int64(h.GetSize())
	return e
}

// visitEntries visits the live entries whose hash prefixes are from first to last inclusive.
func (s *segment) visitEntries(first, last uint64, visit func(entry)) error {
	for index := range s.entries {
		if e := &s.entries[index]; getPrefix(e.Hash)-first <= last-first && !s.isDeleted(*e) {
			visit(*e)
		}
	}
	start := max(0, sort.Search(len(s.pages), func(index int) bool { return s.pages[index].firstPrefix >= first })-1)
	end := sort.Search(len(s.pages), func(index int) bool { return s.pages[index].firstPrefix > last })
	data, err := s.readPages(start, end)
	for ; len(data) > 0 && err == nil; data = data[entrySize:] {
		if getEntryPrefix(data)-first > last-first {
			continue
		}
		e := entry{offset: binary.LittleEndian.Uint32(data[fragment.HeaderSize:]), ordinal: binary.LittleEndian.Uint32(data[fragment.HeaderSize+4:])}
		if e.Header, err = fragment.DecodeHeader(data); int(e.ordinal) >= s.entryCount {
			err = errkind.Corrupt.Errorf("an entry has ordinal %d, expected less than %d", e.ordinal, s.entryCount)
		} else if err == nil && !s.isDeleted(e) {
			visit(e)
		}
	}
	if err != nil {
		return fmt.Errorf("read the index of segment %s: %w", s.getName(), err)
	}
	return nil
}

// listEntries returns the live entries, or none after an error.
func (s *segment) listEntries() ([]entry, error) {
	entries := make([]entry, 0, s.entryCount)
	if err := s.visitEntries(0, math.MaxUint64, func(e entry) { entries = append(entries, e) }); err != nil {
		return nil, err
	}
	return entries, nil
}

// readPages returns encoded entries.
func (s *segment) readPages(start, end int) ([]byte, error) {
	if start >= end {
		return nil, nil
	}
	data := make([]byte, (min(end*entriesPerPage, s.entryCount)-start*entriesPerPage)*entrySize)
	if length, err := s.file.ReadAt(data, s.end+int64(start*entriesPerPage*entrySize)); length < len(data) {
		return nil, classifyReadError(err)
	}
	if !slices.Equal(summarizePages(data), s.pages[start:end]) {
		return nil, errkind.Corrupt.Errorf("one of the pages %d to %d fails its checksum", start, end-1)
	}
	return data, nil
}

// getEntryPrefix reads the block hash, which ends the header, without decoding the rest.
func getEntryPrefix(encodedEntry []byte) uint64 {
	return binary.BigEndian.Uint64(encodedEntry[fragment.HeaderSize-len(id.Hash{}):])
}

func summarizePages(encodedEntries []byte) []page {
	pages := make([]page, 0, len(encodedEntries)/(entriesPerPage*entrySize)+1)
	for data := range slices.Chunk(encodedEntries, entriesPerPage*entrySize) {
		pages = append(pages, page{getEntryPrefix(data), crc32.Checksum(data, checksumTable)})
	}
	return pages
}

// errReadFailed marks an I/O error, which says nothing about the stored bytes.
var errReadFailed = errors.New("the read failed")

func classifyReadError(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return err
	}
	return fmt.Errorf("%w: %w", errReadFailed, err)
}

func (s *segment) readFragment(reader io.ReaderAt, e entry) (fragment.Fragment, error) {
	data := make([]byte, e.GetSize())
	if length, err := reader.ReadAt(data, int64(e.offset)); length < len(data) {
		return fragment.Fragment{}, classifyReadError(err)
	}
	s.decryptFragment(data, e.Header, int64(e.offset))
	f, err := fragment.Parse(data)
	if err == nil && f.Header != e.Header {
		err = errkind.Corrupt.Errorf("offset %d has fragment %d of block %s, expected %d of %s", e.offset, f.Index, f.Hash, e.Index, e.Hash)
	}
	return f, err
}

// seal moves the entries, whose fragments must be synced, from memory to the end of the file. After an error they are
// still in memory.
func (s *segment) seal() error {
	info, err := s.file.Stat() // a torn or failed write may have left bytes after s.end
	if err != nil {
		return err
	}
	sorted := slices.SortedFunc(slices.Values(s.entries), func(a, b entry) int { return bytes.Compare(a.Hash[:], b.Hash[:]) })
	data := make([]byte, 0, len(sorted)*entrySize+trailerSize)
	for _, e := range sorted {
		data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(fragment.AppendHeader(data, e.Header), e.offset), e.ordinal)
	}
	pages, checksum := summarizePages(data), crc32.Checksum(data, checksumTable)
	data = binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(data, uint32(len(sorted))), checksum)
	if _, err := s.file.WriteAt(append(data, trailerMagic...), info.Size()); err != nil {
		return err
	}
	s.end, s.entries, s.pages = info.Size(), nil, pages
	return nil
}

// loadIndex reads the entries of a sealed segment, and reports whether they are intact.
func (s *segment) loadIndex(fileSize int64) bool {
	var trailer [trailerSize]byte
	if fileSize < trailerSize {
		return false
	}
	if length, _ := s.file.ReadAt(trailer[:], fileSize-trailerSize); length < trailerSize || string(trailer[8:]) != trailerMagic {
		return false
	}
	entryCount := int64(binary.LittleEndian.Uint32(trailer[:]))
	end := fileSize - trailerSize - entryCount*entrySize
	if end < 0 {
		return false
	}
	data := make([]byte, entryCount*entrySize)
	if length, _ := s.file.ReadAt(data, end); length < len(data) || crc32.Checksum(data, checksumTable) != binary.LittleEndian.Uint32(trailer[4:]) {
		return false
	}
	s.end, s.entryCount, s.pages = end, int(entryCount), summarizePages(data)
	return true
}

// scanFragments rebuilds the entries from the fragments, up to the first that is torn or corrupt.
func (s *segment) scanFragments(fileSize int64) error {
	// The scan must not find fragments that a failed sync has left in the page cache.
	if err := atomicfile.SyncAndEvict(s.file); err != nil {
		return err
	}
	reader := bufio.NewReaderSize(io.NewSectionReader(s.file, 0, fileSize), 64<<10)
	for {
		data, readErr := reader.Peek(fragment.HeaderSize)
		h, err := fragment.DecodeHeader(data)
		if err == nil && readErr == nil {
			data = make([]byte, h.GetSize())
			_, readErr = io.ReadFull(reader, data)
			s.decryptFragment(data, h, s.end)
			_, err = fragment.Parse(data)
		}
		if readErr != nil && errors.Is(classifyReadError(readErr), errReadFailed) {
			return readErr
		} else if err != nil || readErr != nil {
			s.syncedCount = s.entryCount
			return nil
		}
		s.addEntry(h)
	}
}

func encodeDeletions(deleted []byte) []byte {
	return binary.LittleEndian.AppendUint32(slices.Clip(deleted), crc32.Checksum(deleted, checksumTable))
}

// decodeDeletions returns nil for a damaged file. The deleted fragments then reappear, and are deleted again.
func decodeDeletions(data []byte) []byte {
	if end := len(data) - 4; end >= 0 && bytes.Equal(encodeDeletions(data[:end]), data) {
		return data[:end]
	}
	return nil
}
