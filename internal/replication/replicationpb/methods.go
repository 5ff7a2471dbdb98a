// Package replicationpb has the messages and methods of the replication protocol.
package replicationpb

import (
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/rpc"
)

// Multicast topics and limits.
const (
	SearchTopic     = "replication.search"
	StatusTopic     = "replication.status"
	AcceptLossTopic = "replication.acceptLoss"

	// HashSize is the length of each element of a hash list.
	HashSize = len(id.Hash{})

	// MaxHashesPerRequest limits the hashes of a confirmation or a search.
	MaxHashesPerRequest = 4096
	// MaxBatchBytes is the size from which a request or response takes no further block.
	MaxBatchBytes = 1 << 20
	// BlockOverheadBytes approximates the memory of a block's bookkeeping, and counts toward MaxBatchBytes.
	BlockOverheadBytes = 1024
)

// The methods. ID 309 was used by an earlier release.
var (
	StoreMethod       = &rpc.Method{ID: 300, Name: "replication.Store", Callers: rpc.RolePeer, MaxRequestSize: 8 << 20, Bulk: true}
	FetchMethod       = &rpc.Method{ID: 301, Name: "replication.Fetch", Callers: rpc.RolePeer, Bulk: true, TriesInline: true}
	ConfirmMethod     = &rpc.Method{ID: 302, Name: "replication.Confirm", Callers: rpc.RolePeer, MaxRequestSize: 256 << 10}
	CreateMethod      = &rpc.Method{ID: 303, Name: "replication.Create", Callers: rpc.RolePeer, MaxRequestSize: 256 << 10}
	GetLoadMethod     = &rpc.Method{ID: 304, Name: "replication.GetLoad", Callers: rpc.RolePeer}
	AssignMethod      = &rpc.Method{ID: 305, Name: "replication.Assign", Callers: rpc.RolePeer, MaxRequestSize: 256 << 10}
	SurveyMethod      = &rpc.Method{ID: 306, Name: "replication.Survey", Callers: rpc.RolePeer, MaxRequestSize: 512 << 10}
	ListMethod        = &rpc.Method{ID: 307, Name: "replication.List", Callers: rpc.RolePeer}
	RebalanceMethod   = &rpc.Method{ID: 308, Name: "replication.Rebalance", Callers: rpc.RolePeer}
	FindGarbageMethod = &rpc.Method{ID: 310, Name: "replication.FindGarbage", Callers: rpc.RolePeer, MaxRequestSize: 256 << 10}
	// SwarmMethod is one-way. It is a bulk method so that it opens the connection of the fetches that follow it.
	SwarmMethod = &rpc.Method{ID: 311, Name: "replication.Swarm", Callers: rpc.RolePeer, MaxRequestSize: 256 << 10, Bulk: true, Inline: true}
	// StoreIndirectlyMethod is StoreMethod, except that the target gets the data from a source by GetIncomingMethod.
	StoreIndirectlyMethod = &rpc.Method{ID: 320, Name: "replication.StoreIndirectly", Callers: rpc.RolePeer, Bulk: true}
	GetIncomingMethod     = &rpc.Method{ID: 321, Name: "replication.GetIncoming", Callers: rpc.RolePeer, Bulk: true}
)

// EncodeHashes concatenates hashes.
func EncodeHashes(hashes []id.Hash) []byte {
	encoded := make([]byte, 0, len(hashes)*HashSize)
	for index := range hashes {
		encoded = append(encoded, hashes[index][:]...)
	}
	return encoded
}

// DecodeHashes reverses EncodeHashes.
func DecodeHashes(encoded []byte) ([]id.Hash, error) {
	if len(encoded)%HashSize != 0 {
		return nil, errkind.Invalid.Errorf("hash list has %d bytes, expected a multiple of %d", len(encoded), HashSize)
	}
	hashes := make([]id.Hash, len(encoded)/HashSize)
	for index := range hashes {
		hashes[index] = id.Hash(encoded[index*HashSize:])
	}
	return hashes, nil
}

// FetchMode tells a peer how to answer a request for blocks. The numbers are sent: never renumber.
type FetchMode uint32

// The modes. Any other number, such as 0, 3 and 4 of earlier releases, means ModeServe.
const (
	ModeServe    FetchMode = 1 // send each block
	ModeRepair   FetchMode = 2 // like ModeServe, but not counted as serving a reader
	ModeSeed     FetchMode = 5 // send a block unless other readers have just received it
	ModeNeighbor FetchMode = 6 // like ModeServe, to a reader that has offered the blocks

	ModeThrottledRepair FetchMode = 7 // like ModeRepair, but slower while the peer is busy with readers
	ModeAwaited         FetchMode = 8 // like ModeSeed, but a program waits, so a small block is sent to more readers
)

// MayDecline reports whether a holder may leave a block to its other readers.
func (m FetchMode) MayDecline() bool { return m == ModeSeed || m == ModeAwaited }

// EncodeNodeIDs concatenates nodeIDs.
func EncodeNodeIDs(nodeIDs []overlay.ID) (encoded []byte) {
	for _, nodeID := range nodeIDs {
		encoded = append(encoded, nodeID[:]...)
	}
	return encoded
}

// DecodeNodeIDs reverses EncodeNodeIDs, and ignores an incomplete last ID.
func DecodeNodeIDs(encoded []byte) (nodeIDs []overlay.ID) {
	for ; len(encoded) >= len(overlay.ID{}); encoded = encoded[len(overlay.ID{}):] {
		nodeIDs = append(nodeIDs, overlay.ID(encoded))
	}
	return nodeIDs
}
