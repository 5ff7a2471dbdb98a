package rpc

import (
	"bufio"
	"crypto/tls"
	"errors"
	"io"
	"net"
	"os"
	"sync"
	"sync/atomic"
	"syscall"
	"time"
)

const (
	// chunkSize is the amount of a large frame that moves in one system call. It fits the L2 cache.
	chunkSize = 256 << 10

	// largePayloadSize is the size above which a payload is read ahead and counts against the server's budget.
	largePayloadSize = 64 << 10

	// progressUnitSize is the plaintext of one TLS record, the least that a reader can see arriving.
	progressUnitSize = 16 << 10

	// stallTimeout closes a connection whose other end stops reading, or stops sending within a large frame.
	stallTimeout = 30 * time.Second

	// Within a large response a reader sleeps until the remainder has arrived, instead of waking for each packet. After
	// maxBatchWait it takes what there is, so that a slow transfer still shows progress (journal/wake-ups.md).
	maxBatchWait = 25 * time.Millisecond
	// maxRecordSize is the wire size of a full TLS record. TLS may have buffered all but one byte of one.
	maxRecordSize = progressUnitSize + 22
)

// socket lies below TLS. Once isBuffering is set, Write only collects ciphertext, so that many records leave in one
// system call and so that encrypting never blocks.
type socket struct {
	net.Conn
	raw           syscall.RawConn
	reads, writes *transfer
	metrics       *metrics
	isBuffering   bool

	outputMutex sync.Mutex // the TLS reader also writes, when it sends an alert
	output      *buffer

	// Owned by the reader. input holds a buffer only while it has unread bytes.
	isReadingAhead bool
	input          *buffer
	inputOffset    int
	// stallDeadline is zero outside a large frame.
	stallDeadline time.Time
	// batchBytes is the plaintext for which the reader may wait before it wakes, or zero.
	batchBytes int
	// These are what the connection has been set to. A lowWaterMark of zero is the default.
	lowWaterMark int
	readDeadline time.Time
}

func (s *socket) Write(data []byte) (int, error) {
	if !s.isBuffering {
		return s.Conn.Write(data)
	}
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	if s.output == nil {
		s.output = acquireBuffer(max(len(data), 1))
		s.output.data = s.output.data[:0]
	} else if size := len(s.output.data) + len(data); size > cap(s.output.data) {
		larger := acquireBuffer(max(size, 3*chunkSize))
		larger.data = append(larger.data[:0], s.output.data...)
		s.output.release()
		s.output = larger
	}
	s.output.data = append(s.output.data, data...)
	return len(data), nil
}

func (s *socket) takeOutput() *buffer {
	s.outputMutex.Lock()
	defer s.outputMutex.Unlock()
	output := s.output
	s.output = nil
	return output
}

func (s *socket) Read(data []byte) (int, error) {
	if s.input == nil {
		if !s.isReadingAhead {
			return s.readFromConnection(data)
		}
		input := acquireBuffer(chunkSize)
		size, err := s.readFromConnection(input.data)
		if err != nil {
			input.release()
			return 0, err
		}
		input.data = input.data[:size]
		s.input, s.inputOffset = input, 0
	}
	size := copy(data, s.input.data[s.inputOffset:])
	if s.inputOffset += size; s.inputOffset == len(s.input.data) {
		s.input.release()
		s.input = nil
	}
	return size, nil
}

func (s *socket) readFromConnection(data []byte) (int, error) {
	size, err := s.reads.run(s.raw.Read, data)
	for errors.Is(err, os.ErrDeadlineExceeded) && !s.readDeadline.Equal(s.stallDeadline) { // It was maxBatchWait.
		s.batchBytes = 0
		s.setReadDeadline(s.stallDeadline)
		size, err = s.reads.run(s.raw.Read, data)
	}
	s.metrics.receivedBytes.Add(float64(size))
	return size, err
}

// prepareWait tells the kernel how many bytes, and for how long, the reader waits.
func (s *socket) prepareWait(descriptor uintptr) {
	mark, deadline := min(s.batchBytes-maxRecordSize, chunkSize), s.stallDeadline
	if mark < maxRecordSize {
		mark = 0
	} else {
		deadline = time.Now().Add(maxBatchWait)
	}
	if mark != s.lowWaterMark && setLowWaterMark(descriptor, max(mark, 1)) == 0 {
		s.lowWaterMark = mark
	}
	s.setReadDeadline(deadline)
}

// setReadDeadline ignores the error of a closed connection, which the next read returns.
func (s *socket) setReadDeadline(deadline time.Time) {
	if !deadline.Equal(s.readDeadline) {
		s.readDeadline = deadline
		_ = s.SetReadDeadline(deadline)
	}
}

// stream is an established connection, with or without TLS. One goroutine reads and one writes at a time.
type stream struct {
	socket *socket
	tls    *tls.Conn // nil on a Unix socket
	reader io.Reader
	header [FrameHeaderSize]byte
	// batchesWakeUps is set if the stream receives responses. The sender of a request expects reports of its progress sooner.
	batchesWakeUps bool

	hasReceived atomic.Bool // set for every frame and progressUnitSize bytes read
	// receiveTime is when hasReceived was last set, relative to processStartTime.
	receiveTime atomic.Int64
}

// processStartTime is the origin of times that are stored as integers, which keeps them monotonic.
var processStartTime = time.Now()

func (s *stream) recordArrival() {
	s.hasReceived.Store(true)
	s.receiveTime.Store(int64(time.Since(processStartTime)))
}

// openStream performs the handshakes on connection. wrap adds TLS, unless it is nil.
func openStream(connection net.Conn, wrap func(net.Conn) *tls.Conn, metrics *metrics) (*stream, error) {
	raw, err := connection.(syscall.Conn).SyscallConn()
	if err != nil {
		return nil, err
	}
	s := &stream{socket: &socket{Conn: connection, raw: raw, reads: newTransfer(syscall.SYS_READ), writes: newTransfer(syscall.SYS_WRITE), metrics: metrics}}
	var plaintext io.ReadWriter = s.socket
	if wrap != nil {
		s.tls = wrap(s.socket)
		plaintext, s.reader = s.tls, s.tls
	} else {
		s.reader = bufio.NewReader(s.socket)
	}
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return nil, err
	}
	if err := exchangePrefaces(plaintext); err != nil {
		return nil, err
	}
	s.socket.isBuffering, s.socket.reads.prepareWait = true, s.socket.prepareWait
	return s, connection.SetDeadline(time.Time{})
}

func (s *stream) readHeader() (frameHeader, error) {
	if _, err := io.ReadFull(s.reader, s.header[:]); err != nil {
		return frameHeader{}, err
	}
	s.recordArrival()
	return decodeFrameHeader(&s.header)
}

// readPayload fills payload with the next size bytes, or discards them in constant memory if it is nil.
// It calls reportProgress after each progressUnitSize bytes of a large payload.
func (s *stream) readPayload(size int, payload []byte, reportProgress func()) error {
	if size <= largePayloadSize {
		return s.readPart(payload, 0, size, size)
	}
	socket := s.socket
	socket.isReadingAhead = s.tls != nil && payload != nil
	for offset := 0; offset < size; offset += progressUnitSize {
		if offset%largePayloadSize == 0 {
			socket.stallDeadline = time.Now().Add(stallTimeout)
		}
		if err := s.readPart(payload, offset, min(offset+progressUnitSize, size), size); err != nil {
			return err
		}
		s.recordArrival()
		reportProgress()
	}
	socket.isReadingAhead, socket.stallDeadline, socket.batchBytes = false, time.Time{}, 0
	socket.setReadDeadline(time.Time{})
	return nil
}

// readPart reads from offset up to end of a payload of size bytes. The first part of a large one is read as it arrives, so
// that the caller learns at once that its response has begun.
func (s *stream) readPart(payload []byte, offset, end, size int) error {
	if payload == nil {
		s.socket.batchBytes = 0
		_, err := io.CopyN(io.Discard, s.reader, int64(end-offset))
		return err
	}
	for isBatched := s.batchesWakeUps && offset > 0; offset < end; {
		if isBatched {
			s.socket.batchBytes = size - offset
		}
		count, err := s.reader.Read(payload[offset:end])
		if offset += count; err != nil && offset < end {
			return err
		}
	}
	return nil
}

// write sends plaintext. Unless mayBlock is set it stops when the socket's buffer is full, and returns a copy of the
// remaining wire bytes, which the caller must pass to writeWireBytes before anything else.
func (s *stream) write(plaintext []byte, mayBlock bool) (remainder []byte, err error) {
	wireBytes := plaintext
	if s.tls != nil {
		if _, err := s.tls.Write(plaintext); err != nil {
			return nil, err
		}
		output := s.socket.takeOutput()
		defer output.release()
		wireBytes = output.data
	}
	s.socket.metrics.sentBytes.Add(float64(len(wireBytes)))
	size, err := s.socket.writes.run(s.socket.raw.Write, wireBytes)
	if err != nil || size == len(wireBytes) {
		return nil, err
	}
	if !mayBlock {
		return append([]byte(nil), wireBytes[size:]...), nil
	}
	return nil, s.writeWireBytes(wireBytes[size:])
}

func (s *stream) writeWireBytes(data []byte) error {
	if err := s.socket.SetWriteDeadline(time.Now().Add(stallTimeout)); err != nil {
		return err
	}
	if _, err := s.socket.Conn.Write(data); err != nil {
		return err
	}
	return s.socket.SetWriteDeadline(time.Time{})
}
