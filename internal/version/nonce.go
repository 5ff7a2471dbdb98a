package version

import (
	"bytes"
	"encoding/binary"

	"github.com/pumalo/pumalo/internal/id"
)

// nonceFlag is set in the format version of a root that has a Nonce.
const nonceFlag = 0x40

// appendNonce ends a root block with nonce, unless that is zero, and flags it in the header.
func appendNonce(block []byte, nonce uint32) []byte {
	if nonce == 0 {
		return block
	}
	block[len(rootMagic)] |= nonceFlag
	return id.AppendNonce(block, nonce)
}

func (d *decoder) readNonce() uint32 {
	if d.err != nil || d.block[len(rootMagic)]&nonceFlag == 0 {
		return 0
	}
	if padding := d.readSlice(-d.offset & (id.NonceSize - 1)); len(bytes.Trim(padding, "\x00")) > 0 {
		d.fail("the padding of the nonce is %x, expected zeros", padding)
	}
	var field [id.NonceSize]byte
	d.readInto(field[:])
	nonce := binary.LittleEndian.Uint32(field[:])
	if nonce == 0 {
		d.fail("the nonce is zero")
	}
	return nonce
}
