package overlay

import (
	"encoding/hex"

	"github.com/pumalo/pumalo/internal/id"
)

const (
	radix      = 16
	digitCount = 2 * len(ID{})

	// saltCount is the number of roots of a key.
	saltCount = 3
)

// ID is a node ID or a key: 32 hexadecimal digits, most significant first.
type ID [16]byte

// HashID derives an ID from data.
func HashID(data []byte) ID {
	hash := id.HashBlock(data)
	return ID(hash[:len(ID{})])
}

func (i ID) String() string { return hex.EncodeToString(i[:]) }

func (i ID) getDigit(level int) int {
	if level%2 == 0 {
		return int(i[level/2] >> 4)
	}
	return int(i[level/2] & 0xf)
}

// addSalt returns the routing key of the root number salt of i. Salt 0 leaves i unchanged. The three salts are a
// third of the digit range apart at every level, so their routes are disjoint in all but the smallest overlays.
func (i ID) addSalt(salt int) ID {
	for index := range i {
		i[index] += byte(0x55 * salt)
	}
	return i
}

// countSharedDigits returns the length of the common prefix of a and b.
func countSharedDigits(a, b ID) int {
	for level := range digitCount {
		if a.getDigit(level) != b.getDigit(level) {
			return level
		}
	}
	return digitCount
}

// compareDistance orders a and b by their XOR distance from origin.
func compareDistance(origin, a, b ID) int {
	for index := range origin {
		if a[index] != b[index] {
			return int(a[index]^origin[index]) - int(b[index]^origin[index])
		}
	}
	return 0
}
