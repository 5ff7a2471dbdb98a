package fetch

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/pumalo/pumalo/internal/blockslice"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// Any peer may have stored a block as a substitute without the knowledge of its bucket's members. A block is therefore
// nonexistent only if every peer has answered a search for it. See journal/lost-blocks.md.

const (
	registryTimeout = 2 * time.Second

	// A peer that returns from a partition does not restart, so it checks every unmarkInterval whether it is marked as lost.
	unmarkInterval, unmarkRetryInterval = time.Minute, 5 * time.Second

	// maxNamedPeerCount limits the names in an error message.
	maxNamedPeerCount = 3
)

// PeerRegistry is the cluster's durable list of peers, by Contact.Name.
type PeerRegistry interface {
	// ListPeerNames returns the enrolled peers that are not marked as lost. The caller owns the slice.
	ListPeerNames(ctx context.Context) ([]string, error)
	// MarkLost records that the blocks on the named peers count as lost.
	MarkLost(ctx context.Context, names []string) error
	// UnmarkLost removes the mark of the named peer, if it has one.
	UnmarkLost(ctx context.Context, name string) error
}

// listAbsentPeers returns the peers of the registry that have not answered s.
func (c *Client) listAbsentPeers(ctx context.Context, s *search) ([]string, error) {
	names, err := c.Registry.ListPeerNames(ctx)
	if err != nil {
		return nil, fmt.Errorf("list the enrolled peers: %w", err)
	}
	return slices.DeleteFunc(names, func(name string) bool { return s.hasAnswered[name] }), nil
}

// recordLostHolders has later rounds omit the dead holders of f that are marked as lost or revoked. The overlay keeps their
// publications for minutes, and each would count as a holder that may have the block.
func (c *Client) recordLostHolders(f *fetch, s *search) {
	f.mu.Lock()
	wasDenied := f.wasDeniedByContinuousMember && len(s.locations[f.Hash]) == 0
	f.mu.Unlock()
	for _, holder := range c.Locator.GetLocations(c.Layout.GetBucket(f.Hash)) {
		if !wasDenied || s.hasAnswered[holder.Name] || !c.Peers.IsDown(holder.Peer) {
			continue
		}
		if absentNames, err := s.getAbsentPeers(); err == nil && !slices.Contains(absentNames, holder.Name) {
			holder.LostExpiryTime.Store(int64(c.Peers.GetUptime() + unmarkInterval))
		}
	}
}

// isLost reports whether a read omits holder.
func (c *Client) isLost(holder *peers.Peer) bool {
	return int64(c.Peers.GetUptime()) < holder.LostExpiryTime.Load() && c.Peers.IsDown(holder)
}

// checkAbsence fails with errkind.Unavailable unless s proves that no peer has the block of f.
func (f *fetch) checkAbsence(s *search) error {
	if locations := s.locations[f.Hash]; len(locations) > 0 { // a peer also denies a copy that it cannot read
		return errkind.Unavailable.Errorf("block %s is on peer %s, which did not send it", f.Hash, locations[0].Name)
	}
	if err := s.checkAllAnswered(); err != nil {
		return fmt.Errorf("block %s is on no reachable peer, and %w", f.Hash, err)
	}
	return nil
}

// checkAllAnswered fails with errkind.Unavailable unless every peer of the registry has answered s.
func (s *search) checkAllAnswered() error {
	absentNames, err := s.getAbsentPeers()
	if err != nil {
		return errkind.Unavailable.Errorf("may be on an absent one: %w", err)
	}
	if count := len(absentNames); count > 0 {
		return errkind.Unavailable.Errorf("may be on an absent one (%d in all, including %s); "+
			"start or upgrade them, and run `pumalo peer accept-loss` only if disks are lost",
			count, strings.Join(absentNames[:min(count, maxNamedPeerCount)], ", "))
	}
	return nil
}

// IsDeniedByContinuousMember reports whether no holder stores a block, and one of them has been a member without a gap. So
// absent members do not hide the block; substitutes can, if they have left before any member got it. Cached copies do
// not count, because they outlast a collection.
func (c *Client) IsDeniedByContinuousMember(ctx context.Context, hash id.Hash) bool {
	return c.FindDeniedByContinuousMember(ctx, []id.Hash{hash})[0]
}

// FindDeniedByContinuousMember is IsDeniedByContinuousMember for each of hashes.
func (c *Client) FindDeniedByContinuousMember(ctx context.Context, hashes []id.Hash) []bool {
	fetches := sliceutil.Map(hashes, func(hash id.Hash) *fetch {
		return &fetch{load: newLoad(blockslice.NewWholeRequest(hash), true), mode: replicationpb.ModeServe, ignoresCaches: true}
	})
	for _, f := range fetches {
		if !c.finishFromUpload(f.load) && c.Store.Contains(f.Hash) {
			c.readFromDisk(f.load)
		}
	}
	c.fetchFromPeers(ctx, selectUnfinished(fetches))
	return sliceutil.Map(fetches, func(f *fetch) bool {
		f.mu.Lock()
		defer f.mu.Unlock()
		return errors.Is(f.err, errkind.NotFound) && f.isDeniedByContinuousMember
	})
}

// CheckPeersArePresent fails unless every peer of the registry answers a search. The message of an errkind.Unavailable
// completes "the block is on no reachable peer, and".
func (c *Client) CheckPeersArePresent(ctx context.Context) error {
	if s := c.searchBlocks(ctx, nil, searchTimeout); s != nil {
		return s.checkAllAnswered()
	}
	return errkind.NewContextError(ctx, "find the absent peers")
}

// MarkAbsentPeersLost marks the peers that do not answer a search, so that they no longer prevent errkind.NotFound.
func (c *Client) MarkAbsentPeersLost(ctx context.Context) error {
	s := c.searchBlocks(ctx, nil, searchTimeout)
	if s == nil || !s.hasAnswered[c.Peers.Self.Name] {
		return errkind.Unavailable.Errorf("the multicast that finds the absent peers did not complete")
	}
	absentNames, err := c.listAbsentPeers(ctx, s)
	if len(absentNames) == 0 {
		return err
	}
	return c.Registry.MarkLost(ctx, absentNames)
}

// RunUnmarkLoop keeps this peer from being marked as lost, until Lifetime ends.
func (c *Client) RunUnmarkLoop() {
	for delay := time.Duration(0); goroutine.Sleep(c.Lifetime, delay); {
		ctx, cancel := context.WithTimeout(c.Lifetime, registryTimeout)
		if delay = unmarkInterval; c.Registry.UnmarkLost(ctx, c.Peers.Self.Name) != nil {
			delay = unmarkRetryInterval
		}
		cancel()
	}
}
