package blockstore

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/pumalo/pumalo/internal/encryption"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	segmentSuffix     = ".segment"
	indexSuffix       = ".index"
	segmentNameFormat = "%010d-%08x" // number and salt
)

// segment is one file of the log. Only the active segment is written; a restart never appends to an existing one.
type segment struct {
	number, salt uint32 // numbers start at 1 and follow log order
	file         vfs.File
	cipher       *encryption.Cipher // of the data of its blocks
	// references counts the store and the readers. The last one closes file.
	references atomic.Int32

	// Store.mu guards the remaining fields.

	fileSize int64 // includes the zero padding
	end      int64 // the offset of the next record; equal to fileSize once the segment is sealed
	// liveBytes counts the block and stamp records that the index refers to.
	liveBytes int64
	// deletionBytes counts the deletion records whose target segment exists, and deletionsByTarget splits that sum.
	deletionBytes     int64
	deletionsByTarget map[uint32]int64
	// records lists the applied records while needsIndexFile is set.
	records        []record
	needsIndexFile bool
	// syncError is the first failed sync. The kernel reports a lost write once, so no later sync proves anything.
	syncError error
	// hasFailedRecords is set if a write or sync has failed. The file may then have deletions that records lacks, so it
	// gets no index file before a restart has scanned it: that restart would restore blocks which a later scan deletes.
	hasFailedRecords bool
	// hasStrayCopies is set if the file may contain a block that neither the index nor a deletion record accounts for,
	// after a failed sync or an interrupted compaction. Compaction takes such a segment first.
	hasStrayCopies bool
	// mustRewrite is set by EraseDeleted.
	mustRewrite bool
	// mustEncrypt is set once it is the turn of this plaintext segment to be rewritten.
	mustEncrypt bool
}

func newSegment(number, salt uint32) *segment {
	s := &segment{number: number, salt: salt, deletionsByTarget: map[uint32]int64{}}
	s.references.Store(1)
	return s
}

func (s *segment) getName() string { return fmt.Sprintf(segmentNameFormat, s.number, s.salt) }

func (s *segment) getFileName() string { return s.getName() + s.cipher.GetLabel() + segmentSuffix }

func (s *segment) release() {
	if s.references.Add(-1) == 0 {
		_ = s.file.Close() // everything that was acknowledged is synced
	}
}

func (s *Store) getPath(name string) string { return s.config.FS.PathJoin(s.config.Directory, name) }

// scanSegment returns the intact records of a segment file, and the number of non-zero bytes outside them. It
// continues after damage, so a torn tail and a corrupt record in the middle each cost only the records that they touch.
func scanSegment(file io.Reader, salt uint32, cipher *encryption.Cipher) (records []record, damagedBytes int64, err error) {
	reader := bufio.NewReaderSize(file, 64<<10)
	var offset uint32
	var blockData []byte
	skip := func(length int) {
		_, _ = reader.Discard(length) // the bytes are buffered
		offset += uint32(length)
	}
	for {
		if _, err := reader.Peek(recordHeaderSize); err != nil {
			return records, damagedBytes, ignoreEndOfFile(err)
		}
		window, _ := reader.Peek(reader.Buffered())
		if offset == 0 {
			if err := checkFormatVersion(window); err != nil {
				return nil, 0, err
			}
			skip(fileHeaderSize)
			continue
		}
		r, isValid := decodeHeader(window, salt, offset)
		if !isValid {
			length := len(window)
			if next := bytes.IndexByte(window[1:], recordMagic[0]); next >= 0 {
				length = next + 1
			}
			damagedBytes += int64(length - bytes.Count(window[:length], []byte{0}))
			skip(length)
			continue
		}
		skip(recordHeaderSize)
		if r.kind == blockRecord {
			blockData = append(blockData[:0], make([]byte, r.argument)...)
			if _, err := io.ReadFull(reader, blockData); err != nil {
				return records, damagedBytes + r.getSize(), ignoreEndOfFile(err)
			}
			cipher.Decrypt(blockData, int64(offset), getTweak(r.hash))
			offset += r.argument
			if id.HashBlock(blockData) != r.hash {
				damagedBytes += r.getSize()
				continue
			}
		}
		records = append(records, r)
	}
}

func ignoreEndOfFile(err error) error {
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return nil
	}
	return err
}

// removeFile removes a file if it exists.
func (s *Store) removeFile(name string) error {
	if err := s.config.FS.Remove(s.getPath(name)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}
