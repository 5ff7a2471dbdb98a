package swarm

import (
	"encoding/binary"

	"github.com/pumalo/pumalo/internal/replication/peers"
)

// In a zone without holders, each block has one first reader, and all others wait for it. The spread would delay that
// request by much of the read-ahead's lead. So a reader that has the lowest rank for a block among its sources requests it
// at once. The spread remains as the fallback if that reader does not want the block (journal/peers-without-storage.md).

// getRank returns a value that all peers compute alike, and that is independent for each pair of peer and key.
func getRank(peer *peers.Peer, key Key) uint64 {
	rank := (binary.LittleEndian.Uint64(peer.ID[len(peer.ID)-8:]) ^ uint64(key)) * 0x9e3779b97f4a7c15
	return (rank ^ rank>>32) * 0xd6e8feb86659fd93
}

// isElectedToSeed reports whether this peer should request w from its holders now, whatever its budget. That also applies
// to a block that only one busy source has offered, whose holder declines the first request and serves the second.
func (p *planner[Item]) isElectedToSeed(w *want[Item]) bool {
	offerCount := w.offeredBy.count()
	if !p.crowd.hasOnlyRemoteHolders() || p.getSpread(w) == 0 || p.seedRoom <= 0 || w.holderTransfer != nil ||
		offerCount > 1 || w.declineCount > offerCount || w.offeredBy&p.available != 0 {
		return false
	}
	key := GetKey(w.request)
	ownRank := getRank(p.self, key)
	for source := range p.neighbors.iterate(p.sources & p.responsive &^ w.offeredBy) {
		if getRank(source.peer, key) < ownRank {
			return false
		}
	}
	return true
}
