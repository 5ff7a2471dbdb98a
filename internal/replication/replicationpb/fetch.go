package replicationpb

import (
	"slices"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// NewFetchRequest encodes requests.
func NewFetchRequest(requests []blockslice.Request, mode FetchMode) *FetchRequest {
	message := &FetchRequest{Mode: uint32(mode), Hashes: make([]byte, 0, len(requests)*HashSize)}
	hasSlice := slices.ContainsFunc(requests, func(request blockslice.Request) bool { return !request.IsWhole() })
	for _, request := range requests {
		message.Hashes = append(message.Hashes, request.Hash[:]...)
		if hasSlice {
			message.LeafSets, message.BlockSizes = append(message.LeafSets, uint64(request.Leaves)), append(message.BlockSizes, uint32(request.BlockSize))
		}
	}
	return message
}

// DecodeRequests reverses NewFetchRequest.
func (m *FetchRequest) DecodeRequests() ([]blockslice.Request, error) {
	hashes, err := DecodeHashes(m.Hashes)
	if err != nil {
		return nil, err
	}
	if count := len(m.LeafSets); count != len(m.BlockSizes) || count != 0 && count != len(hashes) {
		return nil, errkind.Invalid.Errorf("request has %d leaf sets and %d block sizes for %d hashes", count, len(m.BlockSizes), len(hashes))
	}
	requests := sliceutil.Map(hashes, blockslice.NewWholeRequest)
	for index, leaves := range m.LeafSets {
		requests[index].Leaves, requests[index].BlockSize = blockslice.LeafSet(leaves), int(m.BlockSizes[index])
	}
	return requests, nil
}
