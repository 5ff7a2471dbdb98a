package traffic

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/pumalo/pumalo/test/robustness/history"
)

// sizeClass is stored in the low bits of a Value.
type sizeClass int

const (
	inlineSize sizeClass = iota
	singleBlockSize
	multiBlockSize

	sizeClassBitCount = 2
	valueBitCount     = 53 // survives tools that read JSON numbers as floating point
	valueSize         = 8
	blockSize         = 256 << 10
	// The second block of a file is one of sharedBlockCount, so that saves reuse blocks that are about to be collected.
	sharedBlockCount = 128
)

var sizeRanges = [1 << sizeClassBitCount]struct{ minimum, span int64 }{
	inlineSize: {valueSize, 4 << 10}, singleBlockSize: {17 << 10, 16 << 10}, multiBlockSize: {blockSize + 1, 4 * blockSize}, {valueSize, 1},
}

// errInvalidContent reports bytes that no single save wrote.
var errInvalidContent = errors.New("invalid content")

// drawValue returns a new value whose content is in maxClass or a smaller one.
func drawValue(maxClass sizeClass) history.Value {
	class := inlineSize
	for class < maxClass && rand.N(3) == 0 {
		class++
	}
	return newValue(rand.Uint64(), class)
}

func newValue(seed uint64, class sizeClass) history.Value {
	const highBit = 1 << (valueBitCount - 1)
	return history.Value(highBit | seed%(highBit>>sizeClassBitCount)<<sizeClassBitCount | uint64(class))
}

func getSize(value history.Value) int64 {
	if value <= history.Empty {
		return 0
	}
	sizeRange := sizeRanges[value%(1<<sizeClassBitCount)]
	return sizeRange.minimum + int64(value>>sizeClassBitCount)%sizeRange.span
}

// encodeContent returns value, followed by pseudorandom bytes that derive from it.
func encodeContent(value history.Value) []byte {
	content := make([]byte, getSize(value))
	fillBytes(content, uint64(value))
	if len(content) > 2*blockSize {
		fillBytes(content[blockSize:2*blockSize], uint64(value>>32)%sharedBlockCount)
	}
	copy(content, encodeValue(value))
	return content
}

func encodeValue(value history.Value) []byte {
	return binary.BigEndian.AppendUint64(nil, uint64(value))
}

func fillBytes(buffer []byte, seed uint64) {
	var key [32]byte
	binary.BigEndian.PutUint64(key[:], seed)
	_, _ = rand.NewChaCha8(key).Read(buffer) // never fails
}

// decodeValue returns the value at the start of content.
func decodeValue(content []byte) history.Value {
	if len(content) < valueSize {
		return history.Empty
	}
	return history.Value(binary.BigEndian.Uint64(content))
}

// decodeContent verifies every byte of the result of a read.
func decodeContent(content []byte, readErr error) (history.Value, error) {
	if readErr != nil {
		return history.Absent, readErr
	}
	value := decodeValue(content)
	if expected := encodeContent(value); !bytes.Equal(content, expected) {
		offset := 0
		for offset < min(len(content), len(expected)) && content[offset] == expected[offset] {
			offset++
		}
		return value, fmt.Errorf("%w: read %d bytes that differ at offset %d from the %d bytes of value %d", errInvalidContent, len(content), offset, len(expected), value)
	}
	return value, nil
}
