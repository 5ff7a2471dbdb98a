// Package journal keeps the state of one FUSE connection in shared memory, where it outlives the peer's process.
//
// A record is replaced in place, so the journal needs no compaction and no system call. The writer may be killed at any
// instruction: each record then has its old or its new value. See docs/formats/keeper.md.
package journal

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"iter"
	"math/bits"
	"os"
	"slices"
	"sync/atomic"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/spinmutex"
)

// FormatVersion changes when a build cannot resume the journals of another. A field at the end of a record needs no change.
const FormatVersion = 1

const (
	magic = "PMKJ"
	// fileSize is address space. Only the pages that have held a record take memory.
	fileSize       = 4 << 30
	fileHeaderSize = 64
	minChunkShift  = 7
)

// Kind is the type of a record. The numbers are part of the format.
type Kind uint32

// The kinds of records.
const (
	kindFree Kind = iota
	KindInit
	KindRequest
	KindLiveMount
	KindView
	KindInode
	KindDirectoryHandle
	KindPastHandle
	KindFile
	KindFileHandle
	KindHeldLock
	KindLockedFile
	KindOpenRetry
	KindUnsavedWrites
	KindPartialAppend
	KindDetachedChange
	KindWriterProcess
	KindReadRanges
)

// KindSharedView is a task's view in a file system that has several.
const KindSharedView Kind = 40

// RequestSlotSize is the least length of a KindRequest. It fits a request with two names.
const RequestSlotSize = 4096 + 512

// The counter of a KindRequest.
const (
	// RequestReceived has its first RequestSlotSize bytes, and has had no effect.
	RequestReceived = iota
	RequestStarted
	// RequestStoredWhole is RequestReceived with all bytes.
	RequestStoredWhole
)

type fileHeader struct {
	magic         [4]byte
	formatVersion uint32
	// hasOverflowed is set once a record has found no space.
	hasOverflowed uint32
}

// chunk precedes the payload of a record.
type chunk struct {
	size uint32        // with this header; a power of two that never changes
	kind atomic.Uint32 // set last
	// id is the same in all versions of a record, and sequence is higher in each.
	id, sequence uint64
	counter      uint64
	length       uint32
}

const chunkHeaderSize = int(unsafe.Sizeof(chunk{}))

func (c *chunk) getPayload() []byte {
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(c), chunkHeaderSize)), c.length)
}

// Record refers to a stored record. The zero value refers to none. The journal's lock guards it.
type Record struct{ chunk *chunk }

// Journal is safe for concurrent use. The methods of a nil Journal do nothing.
type Journal struct {
	File *os.File

	mu spinmutex.Mutex
	// memory is nil after Close.
	memory       []byte
	end          int
	lastSequence uint64
	free         [bits.UintSize][]*chunk // by the logarithm of their size
	encoder      Codec
	inherited    map[Kind][]*chunk
}

// Create returns an empty journal.
func Create() (*Journal, error) {
	descriptor, err := unix.MemfdCreate("pumalo-journal", unix.MFD_CLOEXEC)
	if err != nil {
		return nil, os.NewSyscallError("memfd_create", err)
	}
	file := os.NewFile(uintptr(descriptor), "journal")
	header := fileHeader{magic: [4]byte([]byte(magic)), formatVersion: FormatVersion}
	_, err = file.Write(unsafe.Slice((*byte)(unsafe.Pointer(&header)), unsafe.Sizeof(header)))
	if err = cmp.Or(err, file.Truncate(fileSize)); err != nil {
		return nil, errors.Join(fmt.Errorf("create the journal: %w", err), file.Close())
	}
	return Open(file)
}

// Open takes ownership of file, whose previous writer must have ended.
func Open(file *os.File) (*Journal, error) {
	memory, err := mapFile(file)
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	j := &Journal{File: file, memory: memory, end: fileHeaderSize, inherited: map[Kind][]*chunk{}}
	if j.getHeader().hasOverflowed != 0 {
		return nil, errors.Join(fmt.Errorf("the journal has exceeded its %d bytes", fileSize), j.Close())
	}
	var used []*chunk
	var newest *chunk
	for c := range iterateChunks(memory) {
		if j.end += int(c.size); Kind(c.kind.Load()) == kindFree {
			j.freeChunk(c)
		} else if used = append(used, c); c.sequence > j.lastSequence {
			j.lastSequence, newest = c.sequence, c
		}
	}
	slices.SortFunc(used, func(first, second *chunk) int { return cmp.Compare(first.sequence, second.sequence) })
	for _, c := range used {
		if kind := Kind(c.kind.Load()); c == newest || c.id != newest.id {
			j.inherited[kind] = append(j.inherited[kind], c)
		} else {
			j.freeChunk(c) // The writer was killed while it replaced this version.
		}
	}
	return j, nil
}

func mapFile(file *os.File) ([]byte, error) {
	memory, err := unix.Mmap(int(file.Fd()), 0, fileSize, unix.PROT_READ|unix.PROT_WRITE, unix.MAP_SHARED|unix.MAP_NORESERVE)
	if err != nil {
		return nil, os.NewSyscallError("mmap", err)
	}
	if header := *(*fileHeader)(unsafe.Pointer(&memory[0])); string(header.magic[:]) != magic || header.formatVersion != FormatVersion {
		err := fmt.Errorf("the journal has format %q version %d, expected %q version %d", header.magic, header.formatVersion, magic, FormatVersion)
		return nil, errors.Join(err, unix.Munmap(memory))
	}
	return memory, nil
}

func (j *Journal) getHeader() *fileHeader { return (*fileHeader)(unsafe.Pointer(&j.memory[0])) }

func iterateChunks(memory []byte) iter.Seq[*chunk] {
	return func(yield func(*chunk) bool) {
		for offset := fileHeaderSize; offset+chunkHeaderSize <= len(memory); {
			c := (*chunk)(unsafe.Pointer(&memory[offset]))
			if c.size == 0 || !yield(c) {
				return
			}
			offset += int(c.size)
		}
	}
}

// VisitRecords calls visit with the payload of each record of kind in file, which it does not change.
func VisitRecords(file *os.File, kind Kind, visit func(payload []byte)) error {
	memory, err := mapFile(file)
	if err != nil {
		return err
	}
	for c := range iterateChunks(memory) {
		if Kind(c.kind.Load()) == kind {
			visit(c.getPayload())
		}
	}
	return unix.Munmap(memory)
}

// Close leaves the records as they are. No buffer of AddBuffer may be in use.
func (j *Journal) Close() error {
	if j == nil {
		return nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	memory := j.memory
	j.memory, j.inherited = nil, nil
	return errors.Join(unix.Munmap(memory), j.File.Close())
}

// HasOverflowed reports whether records are missing, so that the connection cannot be resumed.
func (j *Journal) HasOverflowed() bool {
	j.mu.Lock()
	defer j.mu.Unlock()
	return j.memory != nil && j.getHeader().hasOverflowed != 0
}

// allocateChunk returns a free chunk with room for length bytes, or nil.
func (j *Journal) allocateChunk(length int) *chunk {
	shift := max(bits.Len(uint(chunkHeaderSize+length-1)), minChunkShift)
	var c *chunk
	if free := j.free[shift]; len(free) > 0 {
		c, j.free[shift] = free[len(free)-1], free[:len(free)-1]
	} else if j.end+1<<shift <= len(j.memory) {
		c = (*chunk)(unsafe.Pointer(&j.memory[j.end]))
		c.size, j.end = 1<<shift, j.end+1<<shift
	} else {
		j.getHeader().hasOverflowed = 1
		return nil
	}
	j.lastSequence++
	c.id, c.sequence, c.counter, c.length = j.lastSequence, j.lastSequence, 0, uint32(length)
	return c
}

func (j *Journal) freeChunk(c *chunk) {
	c.kind.Store(uint32(kindFree))
	shift := bits.TrailingZeros32(c.size)
	j.free[shift] = append(j.free[shift], c)
}

// Save creates or replaces record, with the fields that encode gives its argument. encode must not call the journal.
func (j *Journal) Save(record *Record, kind Kind, counter uint64, encode func(*Codec)) {
	if j == nil {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.memory == nil {
		return
	}
	j.encoder.data = j.encoder.data[:0]
	encode(&j.encoder)
	payload, previous := j.encoder.data, record.chunk
	if previous != nil && bytes.Equal(previous.getPayload(), payload) {
		previous.counter = counter
		return
	}
	c := j.allocateChunk(len(payload))
	if c == nil {
		return
	}
	if c.counter = counter; previous != nil {
		c.id = previous.id
	}
	copy(c.getPayload(), payload)
	c.kind.Store(uint32(kind))
	if record.chunk = c; previous != nil {
		j.freeChunk(previous)
	}
}

// SetCounter changes the counter of record, if that is stored.
func (j *Journal) SetCounter(record *Record, counter uint64) {
	if j == nil {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.memory != nil && record.chunk != nil {
		record.chunk.counter = counter
	}
}

// Delete removes record, if that is stored.
func (j *Journal) Delete(record *Record) {
	if j == nil {
		return
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	if j.memory != nil && record.chunk != nil {
		j.freeChunk(record.chunk)
	}
	record.chunk = nil
}

// Buffer is a record that its owner changes directly, until the journal is closed.
type Buffer struct {
	Data    []byte
	Counter *uint64
}

// AddBuffer returns a record of length zero bytes, whose pages are resident. If the journal is nil or full, it is on the heap.
func (j *Journal) AddBuffer(kind Kind, length int) Buffer {
	if j != nil {
		j.mu.Lock()
		defer j.mu.Unlock()
		if c := j.allocateChunk(length); c != nil {
			clear(c.getPayload())
			c.kind.Store(uint32(kind))
			return Buffer{c.getPayload(), &c.counter}
		}
	}
	return Buffer{make([]byte, length), new(uint64)}
}

// Inherited is a record of an earlier process. Its Codec decodes the payload, until the record is replaced or deleted.
type Inherited struct {
	Record
	Codec
	Counter uint64
}

// GetBuffer returns a record of AddBuffer.
func (i *Inherited) GetBuffer() Buffer { return Buffer{i.chunk.getPayload(), &i.chunk.counter} }

// TakeRecords returns, once, the records of kind that Open has found, in the order of their last change. The caller keeps
// or deletes each.
func (j *Journal) TakeRecords(kind Kind) []Inherited {
	if j == nil {
		return nil
	}
	j.mu.Lock()
	defer j.mu.Unlock()
	records := make([]Inherited, len(j.inherited[kind]))
	for index, c := range j.inherited[kind] {
		records[index] = Inherited{Record{c}, Codec{data: c.getPayload(), isDecoding: true}, c.counter}
	}
	delete(j.inherited, kind)
	return records
}

// PeekRecord returns a decoder for the first record of kind that TakeRecords would return, or nil.
func (j *Journal) PeekRecord(kind Kind) *Codec {
	j.mu.Lock()
	defer j.mu.Unlock()
	if len(j.inherited[kind]) == 0 {
		return nil
	}
	return &Codec{data: j.inherited[kind][0].getPayload(), isDecoding: true}
}
