package namespace

import "math/bits"

// visibleSpaceUnit applies to the space that is shown to users other than an administrator. Equal blocks are stored once, so
// exact figures show whether a saved guess equals another user's file.
const visibleSpaceUnit = 1 << 30

// RoundUsedBytes rounds byteCount up to whole GiB.
func RoundUsedBytes(byteCount int64) int64 {
	return (byteCount + visibleSpaceUnit - 1) / visibleSpaceUnit * visibleSpaceUnit
}

// RoundFreeBytes rounds byteCount down to whole GiB, or below that to a power of two, since programs refuse to save at zero.
func RoundFreeBytes(byteCount int64) int64 {
	unit := min(int64(1)<<bits.Len64(uint64(max(byteCount, 0)/2)), visibleSpaceUnit)
	return byteCount / unit * unit
}
