package alwayson

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// directoryKey is published by every always-on peer.
var directoryKey = overlay.HashID([]byte("always-on"))

// Directory caches the list of always-on peers, which may include absent ones. It is safe for concurrent use.
type Directory struct {
	overlay *overlay.Node
	peers   *peers.Table
	listing atomic.Pointer[listing]
}

type listing struct {
	peers    []*peers.Peer
	loadTime time.Time
}

// NewDirectory returns an empty directory.
func NewDirectory(node *overlay.Node, table *peers.Table) *Directory {
	d := &Directory{overlay: node, peers: table}
	d.listing.Store(&listing{})
	return d
}

// Refresh looks the peers up, unless the list is younger than maxAge. It sets their IsAlwaysOn, which only their own
// answers clear, because a lookup can omit a peer. After a failure, the previous list stays.
func (d *Directory) Refresh(ctx context.Context, maxAge time.Duration) {
	previous := d.listing.Load()
	if time.Since(previous.loadTime) < maxAge {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, locator.OverlayTimeout)
	defer cancel()
	locations, err := d.overlay.LocateAtRoots(ctx, directoryKey)
	if err != nil {
		return
	}
	listed := sliceutil.Map(locations, func(published overlay.Location) *peers.Peer { return d.peers.GetPeer(published.Contact) })
	for _, peer := range listed {
		if peer != d.peers.Self {
			peer.IsAlwaysOn.Store(true)
		}
	}
	d.listing.Store(&listing{listed, time.Now()})
}

// Restore installs the list of an earlier process, which the next Refresh replaces.
func (d *Directory) Restore(listed []*peers.Peer) { d.listing.Store(&listing{peers: listed}) }

// ListPeers returns an immutable list, and makes no call.
func (d *Directory) ListPeers() []*peers.Peer { return d.listing.Load().peers }

// SamplePeers returns up to count random peers of the list, without those that are down.
func (d *Directory) SamplePeers(count int) []*peers.Peer {
	return sliceutil.Sample(sliceutil.Filter(d.ListPeers(), func(peer *peers.Peer) bool { return !d.peers.IsDown(peer) }), count)
}
