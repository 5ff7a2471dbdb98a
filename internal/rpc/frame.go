package rpc

import (
	"context"
	"encoding/binary"
	"fmt"
	"io"
	"math"
	"math/bits"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/blockbuffer"
	"github.com/pumalo/pumalo/internal/errkind"
)

// Each side opens a connection with a preface: "PUMALO" and the protocol version as a big-endian uint16.
// Frames follow, with big-endian fields:
//
//	offset  size  field
//	0       4     payload size in bytes, at most MaxMessageSize
//	4       1     frameType
//	5       1     errkind.Kind of a response; unless None, the payload is the error's text. Flags of other frames
//	6       2     method ID of a request
//	8       4     call ID, chosen by the dialing side; in a pong, zero or the call that is advancing
//	12      4     timeout of a request in milliseconds; zero means none
//	16            payload
const (
	// FrameHeaderSize is the number of bytes that precede each message on a connection.
	FrameHeaderSize = 16

	protocolVersion  = 1
	prefaceMagic     = "PUMALO"
	maxErrorTextSize = 16 << 10
)

type frameType uint8

// Only the dialing side sends requests, cancellations and pings.
const (
	frameRequest frameType = iota + 1
	frameOneWay
	frameResponse
	frameCancel
	framePing
	framePong
)

// Earlier releases ignore the flags.
const (
	flagReportsProgress = 1 // of a request: the server is to send pongs with its call ID
	flagIsDelivered     = 1 // of such a pong: the whole request has arrived
)

type frameHeader struct {
	size          int
	frameType     frameType
	errorKind     errkind.Kind
	flags         byte
	methodID      uint16
	callID        uint32
	timeoutMillis uint32
}

func (h frameHeader) encode(data []byte) {
	binary.BigEndian.PutUint32(data, uint32(h.size))
	data[4], data[5] = byte(h.frameType), byte(h.errorKind)|h.flags
	binary.BigEndian.PutUint16(data[6:], h.methodID)
	binary.BigEndian.PutUint32(data[8:], h.callID)
	binary.BigEndian.PutUint32(data[12:], h.timeoutMillis)
}

func decodeFrameHeader(data *[FrameHeaderSize]byte) (frameHeader, error) {
	size := binary.BigEndian.Uint32(data[:])
	if size > MaxMessageSize {
		return frameHeader{}, fmt.Errorf("frame of %d bytes exceeds the limit of %d bytes", size, MaxMessageSize)
	}
	header := frameHeader{
		size:          int(size),
		frameType:     frameType(data[4]),
		methodID:      binary.BigEndian.Uint16(data[6:]),
		callID:        binary.BigEndian.Uint32(data[8:]),
		timeoutMillis: binary.BigEndian.Uint32(data[12:]),
	}
	if header.frameType == frameResponse {
		header.errorKind = errkind.Kind(data[5])
	} else {
		header.flags = data[5]
	}
	if header.frameType < frameRequest || header.frameType > framePong || header.frameType >= frameCancel && size > 0 {
		return frameHeader{}, fmt.Errorf("malformed frame of type %d with %d bytes", header.frameType, size)
	}
	return header, nil
}

// getTimeoutMillis rounds up, so that a handler's deadline never precedes its caller's.
func getTimeoutMillis(ctx context.Context) uint32 {
	deadline, hasDeadline := ctx.Deadline()
	if !hasDeadline {
		return 0
	}
	return uint32(min(max(time.Until(deadline).Milliseconds()+1, 1), math.MaxUint32))
}

// exchangePrefaces also tells the dialing side that its certificate was accepted, which TLS 1.3 does not.
func exchangePrefaces(stream io.ReadWriter) error {
	preface := binary.BigEndian.AppendUint16([]byte(prefaceMagic), protocolVersion)
	if _, err := stream.Write(preface); err != nil {
		return err
	}
	if _, err := io.ReadFull(stream, preface); err != nil {
		return err
	}
	if string(preface[:len(prefaceMagic)]) != prefaceMagic {
		return fmt.Errorf("the other side sent %q instead of the Pumalo protocol preface", preface)
	}
	if version := binary.BigEndian.Uint16(preface[len(prefaceMagic):]); version != protocolVersion {
		return fmt.Errorf("the other side uses wire protocol version %d and this program uses version %d: upgrade the older one",
			version, protocolVersion)
	}
	return nil
}

// buffer is a pooled byte slice. Size classes are at most 25% apart, so a large frame wastes little.
type buffer struct {
	data      []byte
	poolIndex int
}

const sizeClassCount = 20 * 8

// Buffers of more than largePayloadSize are in largeBuffers.
var (
	smallBuffers [sizeClassCount]sync.Pool
	largeBuffers [sizeClassCount]blockbuffer.FreeList[buffer]
)

func acquireBuffer(size int) *buffer {
	const minimumShift = 7
	shift := max(bits.Len(uint(size-1))-3, minimumShift)
	unitCount := (size-1)>>shift + 1
	poolIndex := (shift-minimumShift)*8 + unitCount - 1
	var result *buffer
	if size > largePayloadSize {
		result = largeBuffers[poolIndex].Get()
	} else {
		result, _ = smallBuffers[poolIndex].Get().(*buffer)
	}
	if result == nil {
		result = &buffer{data: make([]byte, unitCount<<shift), poolIndex: poolIndex}
	}
	result.data = result.data[:size]
	return result
}

func (b *buffer) release() {
	if cap(b.data) > largePayloadSize {
		largeBuffers[b.poolIndex].Put(b)
	} else {
		smallBuffers[b.poolIndex].Put(b)
	}
}

// newFrame returns a frame whose payload is still to be filled in.
func newFrame(header frameHeader) *buffer {
	frame := acquireBuffer(FrameHeaderSize + header.size)
	header.encode(frame.data)
	return frame
}
