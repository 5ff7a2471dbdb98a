package fragment

import (
	"slices"

	"github.com/pumalo/pumalo/internal/replication/bucket"
)

const (
	// MinWidth is the width of the narrowest code, which survives the loss of a bucket's three holders.
	MinWidth = 6
	// MaxWidth is the width of the widest code. A set of fragment indexes fits into a uint64.
	MaxWidth = 60
)

// Code is a pair of Reed-Solomon codes of one width.
type Code struct {
	Width int // fragments of each block
	// DataCount fragments reconstruct a data block, and SmallDataCount fragments a small block or metadata.
	DataCount, SmallDataCount int
}

// Each code survives the loss of 30% of the largest cluster in which it is the widest, and of half for small blocks.
// The widths are few, because a change encodes every block again. See journal/archive-layout.md.
var codes = []Code{{MinWidth, 3, 2}, {8, 4, 2}, {12, 7, 3}, {16, 9, 4}, {24, 13, 5}, {32, 17, 7}, {45, 24, 9}, {MaxWidth, 33, 12}}

// ChooseCode returns the widest code for machineCount machines, or the zero Code for fewer than MinWidth.
func ChooseCode(machineCount int) Code {
	for _, code := range slices.Backward(codes) {
		if code.Width <= machineCount {
			return code
		}
	}
	return Code{}
}

func (c Code) getParityCount() int { return c.Width - c.DataCount }

// GetRepairThreshold returns the number of failed holders at which a group replaces them. Repair reads whole blocks
// however few fragments it replaces, so waiting divides its disk traffic by this number.
func (c Code) GetRepairThreshold() int { return max(1, c.getParityCount()/4) }

// GetWriteQuorum returns the least number of holders to which it is worth sending a block's fragments.
func (c Code) GetWriteQuorum() int { return c.DataCount + max(1, c.getParityCount()/8) }

// GetArchivedCount returns the number of fragments from which a block counts as archived: GetSafeCount, and enough to
// survive the three peers that have its whole copies.
func (c Code) GetArchivedCount() int { return max(c.GetSafeCount(), c.DataCount+bucket.CopyCount) }

// GetSafeCount returns the number of fragments that include half of the parity.
func (c Code) GetSafeCount() int { return c.Width - c.getParityCount()/2 }
