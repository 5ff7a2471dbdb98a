package journal

import (
	"encoding/binary"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/pointer"
)

// Codec encodes or decodes the fields of a record, so that one function describes both directions. An encoder only reads
// its arguments. A decoder gives the zero value to each field that follows the end of the record.
type Codec struct {
	data       []byte
	isDecoding bool
}

// IsDecoding reports the direction.
func (c *Codec) IsDecoding() bool { return c.isDecoding }

type integer interface {
	~int | ~int32 | ~int64 | ~uint8 | ~uint16 | ~uint32 | ~uint64
}

// CodeIntegers codes each value as a uvarint of its 64-bit two's complement.
func CodeIntegers[Value integer](c *Codec, values ...*Value) {
	for _, value := range values {
		if !c.isDecoding {
			c.data = binary.AppendUvarint(c.data, uint64(*value))
			continue
		}
		decoded, length := binary.Uvarint(c.data)
		*value, c.data = Value(decoded), c.data[max(length, 0):]
	}
}

// CodeSlice codes the length of values, and then each element with codeElement.
func CodeSlice[Slice ~[]Element, Element any](c *Codec, values *Slice, codeElement func(*Element)) {
	length := len(*values)
	if CodeIntegers(c, &length); c.isDecoding && length > 0 {
		*values = make(Slice, length)
	}
	for index := range length {
		codeElement(&(*values)[index])
	}
}

// CodeIntegerSlice is CodeSlice with CodeIntegers.
func CodeIntegerSlice[Value integer](c *Codec, values *[]Value) {
	CodeSlice(c, values, func(value *Value) { CodeIntegers(c, value) })
}

// CodeFlags codes up to 64 flags as one integer, the first in its lowest bit.
func (c *Codec) CodeFlags(flags ...*bool) {
	var mask uint64
	for index, flag := range flags {
		if *flag {
			mask |= 1 << index
		}
	}
	if CodeIntegers(c, &mask); c.isDecoding {
		for index, flag := range flags {
			*flag = mask&(1<<index) != 0
		}
	}
}

func (c *Codec) readBytes(length int) (read []byte) {
	length = min(length, len(c.data))
	read, c.data = c.data[:length], c.data[length:]
	return read
}

// CodeArray codes a value of fixed length.
func (c *Codec) CodeArray(value []byte) {
	if c.isDecoding {
		copy(value, c.readBytes(len(value)))
	} else {
		c.data = append(c.data, value...)
	}
}

// CodeBytes codes the length of value, and then its bytes.
func (c *Codec) CodeBytes(value *[]byte) {
	length := len(*value)
	if CodeIntegers(c, &length); c.isDecoding {
		*value = slices.Clone(c.readBytes(length))
	} else {
		c.data = append(c.data, *value...)
	}
}

// CodeStrings codes each value as CodeBytes does.
func (c *Codec) CodeStrings(values ...*string) {
	for _, value := range values {
		length := len(*value)
		if CodeIntegers(c, &length); c.isDecoding {
			*value = string(c.readBytes(length))
		} else {
			c.data = append(c.data, *value...)
		}
	}
}

// CodeTimes codes the seconds since the zero time, and the nanoseconds, of each value.
func (c *Codec) CodeTimes(values ...*time.Time) {
	zeroSeconds := time.Time{}.Unix()
	for _, value := range values {
		seconds, nanoseconds := value.Unix()-zeroSeconds, int64(value.Nanosecond())
		if CodeIntegers(c, &seconds, &nanoseconds); c.isDecoding && (seconds != 0 || nanoseconds != 0) {
			*value = time.Unix(seconds+zeroSeconds, nanoseconds)
		}
	}
}

// CodePointer codes the version, commit index and commit time of value.
func (c *Codec) CodePointer(value *pointer.Pointer) {
	c.CodeArray(value.Version[:])
	CodeIntegers(c, &value.Index)
	CodeIntegers(c, &value.UnixNano)
}
