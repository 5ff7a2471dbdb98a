// Package fragment encodes a block into self-describing Reed-Solomon fragments, and reconstructs it from them.
//
//	fragment: header | shard | checksum (16): the first bytes of the BLAKE3 hash of header and shard
//	header:   format version (1) | width (1) | data count (1) | index (1) | block size (4) | epoch (4) | block hash (32)
//
// Integers are little-endian. docs/formats/archive.md has the details.
package fragment

import (
	"bytes"
	"encoding/binary"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
)

const (
	// HeaderSize is the size of an encoded Header in bytes.
	HeaderSize = 44

	formatVersion = 1
	checksumSize  = 16
	maxBlockSize  = 4 << 20
)

// Header describes a fragment.
type Header struct {
	Hash      id.Hash // of the block
	BlockSize uint32
	Epoch     id.Epoch // the stamp of the copy that was encoded
	// Any DataCount of the Width fragments reconstruct the block.
	Width, DataCount, Index uint8
}

func (h Header) getShardSize() int {
	return max(1, (int(h.BlockSize)+int(h.DataCount)-1)/int(h.DataCount))
}

// GetSize returns the size of the whole fragment in bytes.
func (h Header) GetSize() int { return HeaderSize + h.getShardSize() + checksumSize }

// GetDigestTerm returns what a stamped block adds to the digest of a set, which is the sum of its terms.
func GetDigestTerm(hash id.Hash, epoch id.Epoch) uint64 {
	return binary.LittleEndian.Uint64(hash[24:]) * (2*uint64(epoch) + 1)
}

// AppendHeader appends the encoding of h to buffer.
func AppendHeader(buffer []byte, h Header) []byte {
	buffer = append(buffer, formatVersion, h.Width, h.DataCount, h.Index)
	buffer = binary.LittleEndian.AppendUint32(buffer, h.BlockSize)
	buffer = binary.LittleEndian.AppendUint32(buffer, uint32(h.Epoch))
	return append(buffer, h.Hash[:]...)
}

// DecodeHeader decodes the header at the start of data.
func DecodeHeader(data []byte) (Header, error) {
	if len(data) < HeaderSize {
		return Header{}, errkind.Corrupt.Errorf("fragment header has %d bytes, expected %d", len(data), HeaderSize)
	}
	h := Header{
		Width: data[1], DataCount: data[2], Index: data[3], BlockSize: binary.LittleEndian.Uint32(data[4:]),
		Epoch: id.Epoch(binary.LittleEndian.Uint32(data[8:])), Hash: id.Hash(data[12:]),
	}
	if data[0] != formatVersion || h.Width > MaxWidth || h.DataCount == 0 || h.DataCount >= h.Width || h.Index >= h.Width || h.BlockSize > maxBlockSize {
		return Header{}, errkind.Corrupt.Errorf("fragment header is invalid: format version %d, width %d, data count %d, index %d, block size %d",
			data[0], h.Width, h.DataCount, h.Index, h.BlockSize)
	}
	return h, nil
}

// EncodeHeaders concatenates the encodings of headers.
func EncodeHeaders(headers []Header) []byte {
	data := make([]byte, 0, len(headers)*HeaderSize)
	for _, h := range headers {
		data = AppendHeader(data, h)
	}
	return data
}

// DecodeHeaders is the inverse of EncodeHeaders.
func DecodeHeaders(data []byte) ([]Header, error) {
	headers := make([]Header, 0, len(data)/HeaderSize)
	for ; len(data) > 0; data = data[HeaderSize:] {
		h, err := DecodeHeader(data)
		if err != nil {
			return nil, err
		}
		headers = append(headers, h)
	}
	return headers, nil
}

// Fragment is a fragment whose checksum is valid.
type Fragment struct {
	Header
	Encoded []byte
}

func (f Fragment) getShard() []byte { return f.Encoded[HeaderSize : len(f.Encoded)-checksumSize] }

// Parse verifies the checksum of encoded. The result aliases encoded. Every error is errkind.Corrupt.
func Parse(encoded []byte) (Fragment, error) {
	h, err := DecodeHeader(encoded)
	if err != nil {
		return Fragment{}, err
	}
	if len(encoded) != h.GetSize() {
		return Fragment{}, errkind.Corrupt.Errorf("fragment %d of block %s has %d bytes, expected %d", h.Index, h.Hash, len(encoded), h.GetSize())
	}
	end := len(encoded) - checksumSize
	if checksum := id.HashBlock(encoded[:end]); !bytes.Equal(checksum[:checksumSize], encoded[end:]) {
		return Fragment{}, errkind.Corrupt.Errorf("fragment %d of block %s fails its checksum", h.Index, h.Hash)
	}
	return Fragment{h, encoded}, nil
}

// New returns the fragment with the given header and shard.
func New(h Header, shard []byte) Fragment {
	encoded := append(AppendHeader(make([]byte, 0, h.GetSize()), h), shard...)
	checksum := id.HashBlock(encoded)
	return Fragment{h, append(encoded, checksum[:checksumSize]...)}
}
