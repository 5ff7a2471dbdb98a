package archive

import (
	"github.com/pumalo/pumalo/internal/archive/archivepb"
	"github.com/pumalo/pumalo/internal/archive/fragmentstore"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	censusTopic = "archive.Census"
	statusTopic = "archive.Status"

	// maxListedHashes limits the blocks that a listing names. For more, listing the whole set is cheaper.
	maxListedHashes = 256
)

// Add is not a bulk method, because the hundreds of connections that an encoder dials should close soon after it becomes idle.
var (
	surveyMethod = &rpc.Method{ID: 900, Name: "archive.Survey", Callers: rpc.RolePeer, MaxRequestSize: 256 << 10}
	listMethod   = &rpc.Method{ID: 901, Name: "archive.List", Callers: rpc.RolePeer, Bulk: true}
	addMethod    = &rpc.Method{ID: 902, Name: "archive.Add", Callers: rpc.RolePeer, MaxRequestSize: 16 << 20}
	removeMethod = &rpc.Method{ID: 903, Name: "archive.Remove", Callers: rpc.RolePeer, MaxRequestSize: 1 << 20}
	fetchMethod  = &rpc.Method{ID: 904, Name: "archive.Fetch", Callers: rpc.RolePeer, Bulk: true}
	// probeMethod is a survey without buckets that needs no worker. Most calls of a peer with new blocks are probes.
	probeMethod = &rpc.Method{ID: 905, Name: "archive.Probe", Callers: rpc.RolePeer, Inline: true}
	// bulkAddMethod is addMethod on a connection for blocks that is open anyway, which saves the relays.
	bulkAddMethod = &rpc.Method{ID: addMethod.ID, Name: addMethod.Name, Callers: rpc.RolePeer, MaxRequestSize: addMethod.MaxRequestSize, Bulk: true}
	// restoreMethod is fetchMethod on the connection for small messages, which the overlay keeps open.
	restoreMethod = &rpc.Method{ID: fetchMethod.ID, Name: fetchMethod.Name, Callers: rpc.RolePeer}
)

func encodeSet(set fragmentstore.Set) *archivepb.Set {
	return &archivepb.Set{Bucket: set.Bucket, Width: uint32(set.Width), Index: uint32(set.Index)}
}

func decodeSet(message *archivepb.Set) fragmentstore.Set {
	return fragmentstore.Set{Bucket: message.GetBucket(), Width: uint8(message.GetWidth()), Index: uint8(message.GetIndex())}
}

func decodeHashes(encoded [][]byte, maxCount int) (hashes []id.Hash, err error) {
	if len(encoded) > maxCount {
		return nil, errkind.TooLarge.Errorf("request names %d blocks, and the limit is %d", len(encoded), maxCount)
	}
	hashes = make([]id.Hash, len(encoded))
	for index := 0; index < len(encoded) && err == nil; index++ {
		hashes[index], err = id.HashFromBytes(encoded[index])
	}
	return hashes, err
}

// bitmap is a set of small numbers. Missing bytes are zero.
type bitmap []byte

func (b bitmap) contains(number uint32) bool {
	return int(number/8) < len(b) && b[number/8]>>(number%8)&1 == 1
}

func (b *bitmap) grow(length int) { *b = append(*b, make([]byte, max(0, length-len(*b)))...) }

func (b *bitmap) add(number uint32) {
	b.grow(int(number/8) + 1)
	(*b)[number/8] |= 1 << (number % 8)
}

func (b *bitmap) addAll(other bitmap) {
	b.grow(len(other))
	for index, bits := range other {
		(*b)[index] |= bits
	}
}
