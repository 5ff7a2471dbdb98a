package blockcache

import (
	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/id"
)

// maxSlicesPerBlock suffices for slices of one leaf each.
const maxSlicesPerBlock = blockslice.MaxBlockSize / blockslice.LeafSize

// getSliceName returns the name under which the disk tier stores the slice of a block with the given index. Each slice
// is written once, as it arrived, under the lowest unused index.
func getSliceName(hash id.Hash, index int) id.Hash {
	hash[len(hash)-1] ^= byte(index + 1)
	return hash
}

// encodeSlice returns the stored form of part, and a copy of part in the same memory, so that both tiers share one allocation.
func encodeSlice(part blockslice.Slice) (copied blockslice.Slice, encoded []byte) {
	encoded = part.Encode()
	body := encoded[len(encoded)-part.GetEncodedSize():]
	part.Data, part.Proof, part.Buffer = body[:len(part.Data):len(part.Data)], body[len(part.Data):], nil
	return part, encoded
}

func (d *diskTier) putSlice(hash id.Hash, encoded []byte) {
	for index := range maxSlicesPerBlock {
		if name := getSliceName(hash, index); !d.contains(name) {
			d.put(name, encoded, nil)
			return
		}
	}
}

// getSlices returns the union of a block's slices, up to the first that is missing or damaged.
func (d *diskTier) getSlices(hash id.Hash) (merged blockslice.Slice, isFound bool) {
	for index := range maxSlicesPerBlock {
		var part blockslice.Slice
		_, _, isStored := d.get(getSliceName(hash, index), nil, originReread, func(encoded []byte) (isValid bool) {
			part, isValid = blockslice.Decode(hash, encoded)
			return isValid
		})
		if !isStored {
			break
		}
		if isFound {
			part = blockslice.Merge(merged, part)
		}
		merged, isFound = part, true
	}
	return merged, isFound
}
