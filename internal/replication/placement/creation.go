package placement

import (
	"context"
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/overlay"
	"github.com/pumalo/pumalo/internal/replication/bucket"
	"github.com/pumalo/pumalo/internal/replication/locator"
	"github.com/pumalo/pumalo/internal/replication/peers"
	"github.com/pumalo/pumalo/internal/replication/replicationpb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/sliceutil"
)

// overlayQuietPeriod is how long the neighbor count must stay constant before locations are preloaded. Buckets that
// are created while a cluster is starting would all go to its first peers.
const overlayQuietPeriod = 2 * time.Second

// densitySampleSize is the number of nearest node IDs from which the cluster's size is estimated.
const densitySampleSize = 12

// routeCreation passes buckets along the overlay to their roots, which recruit members for those that have none.
func (p *Placer) routeCreation(ctx context.Context, buckets []bucket.Number, onlyInNewCluster bool) error {
	byHop := map[*peers.Peer][]bucket.Number{}
	for _, b := range buckets {
		next, _ := p.Overlay.GetNextHop(b.GetKey())
		hop := p.Peers.GetPeer(next)
		byHop[hop] = append(byHop[hop], b)
	}
	var group errgroup.Group
	for hop, batch := range byHop {
		group.Go(func() error {
			if hop == p.Peers.Self {
				return p.createBuckets(ctx, batch, onlyInNewCluster)
			}
			request := &replicationpb.CreateRequest{Buckets: bucket.EncodeNumbers(batch), OnlyInNewCluster: onlyInNewCluster}
			return p.Peers.CallPeer(ctx, hop, replicationpb.CreateMethod, request, &replicationpb.Empty{})
		})
	}
	return group.Wait()
}

func (p *Placer) handleCreate(ctx context.Context, _ *rpc.Caller, request *replicationpb.CreateRequest) (*replicationpb.Empty, error) {
	buckets, err := p.Layout.DecodeNumbers(request.Buckets)
	if err != nil {
		return nil, err
	}
	return &replicationpb.Empty{}, p.routeCreation(ctx, buckets, request.OnlyInNewCluster)
}

// createBuckets recruits members for those of buckets that have none. In a new cluster it does so for every bucket
// of which this peer is the root. In any other, the members of a vacant bucket are probably just restarting, so it
// is created only for a writer.
func (p *Placer) createBuckets(ctx context.Context, buckets []bucket.Number, onlyInNewCluster bool) error {
	if onlyInNewCluster && p.Holdings.IsClusterInitialized() {
		return nil
	}
	if p.placementLock.Acquire(ctx, 1) != nil {
		return errkind.NewContextError(ctx, "create buckets")
	}
	defer p.placementLock.Release(1)
	// A caller that gives up must not leave a bucket with one member.
	ctx, cancel := context.WithTimeout(p.Lifetime, locator.LoadTimeout)
	defer cancel()

	vacant, err := p.selectVacant(ctx, buckets)
	if len(vacant) == 0 {
		return err
	}
	candidates, err := p.sampleFirstMembers(ctx)
	if err != nil {
		return err
	}
	if err := p.DetectAbsentHolders(ctx); err != nil {
		return err
	}
	isInitialized := p.Holdings.IsClusterInitialized() // the candidates may have reported it
	if !isInitialized {
		vacant, err = p.selectVacant(ctx, sliceutil.Filter(p.Layout.ListBuckets(), func(b bucket.Number) bool {
			_, isRoot := p.Overlay.GetNextHop(b.GetKey())
			return isRoot
		}))
	} else if onlyInNewCluster {
		return nil
	}
	if len(vacant) == 0 {
		return err
	}
	return p.recruitFirstMembers(ctx, vacant, isInitialized, candidates)
}

// DetectAbsentHolders records that the cluster is initialized if the ring has a root directory whose bucket has no
// holder. Only new peers are then running, and none of them can know.
func (p *Placer) DetectAbsentHolders(ctx context.Context) error {
	if p.Holdings.IsClusterInitialized() {
		return nil
	}
	root, err := p.ReadRootVersion(ctx)
	if err != nil || root.IsZero() {
		return err
	}
	located, err := p.Locator.LocateAtRoots(ctx, []bucket.Number{p.Layout.GetBucket(id.Hash(root))})
	p.Holdings.ObserveInitialization(err == nil && len(located[0]) == 0)
	return err
}

// RecreateBuckets gives new, empty members to buckets of which no member is reachable, although some may still be
// published.
func (p *Placer) RecreateBuckets(ctx context.Context, buckets []bucket.Number) error {
	// A sample for each few member sets spreads many buckets over more peers than one sample has.
	for batch := range slices.Chunk(buckets, p.getShare()*candidateSampleSize/bucket.CopyCount) {
		candidates, err := p.sampleFirstMembers(ctx)
		if err == nil {
			err = p.recruitFirstMembers(ctx, batch, true, candidates)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// sampleFirstMembers returns enough candidates for a bucket without members.
func (p *Placer) sampleFirstMembers(ctx context.Context) ([]*candidate, error) {
	candidates := p.sampleCandidates(ctx, candidateSampleSize, append(p.sampleAlwaysOnPeers(ctx), p.Peers.Self))
	if count := p.Peers.CountCopies(sliceutil.Map(candidates, func(c *candidate) *peers.Peer { return c.Peer })); count < bucket.CopyCount {
		return nil, errkind.Unavailable.Errorf("%d peers on distinct machines are reachable, and %d are required", count, bucket.CopyCount)
	}
	return candidates, nil
}

func (p *Placer) recruitFirstMembers(ctx context.Context, vacant []bucket.Number, isRecreated bool, candidates []*candidate) error {
	// One member set for each peer's share of the buckets keeps the number of sets near the number of peers.
	groupCount := (len(vacant)*p.estimatePeerCount()-1)/p.Layout.Count + 1
	for group := range slices.Chunk(vacant, (len(vacant)-1)/groupCount+1) {
		if err := p.recruitMembers(ctx, Recruitment{Buckets: group, isNew: true, isRecreated: isRecreated}, candidates); err != nil {
			return err
		}
	}
	return nil
}

// selectVacant returns those of buckets that no member publishes.
func (p *Placer) selectVacant(ctx context.Context, buckets []bucket.Number) (vacant []bucket.Number, err error) {
	located, err := p.Locator.LocateAtRoots(ctx, buckets)
	for index, locations := range located {
		if locator.CountMembers(locations) == 0 {
			vacant = append(vacant, buckets[index])
		}
	}
	return vacant, err
}

// getShare returns the number of buckets divided by the number of peers.
func (p *Placer) getShare() int { return max(1, p.Layout.Count/p.estimatePeerCount()) }

// estimatePeerCount derives the size of the cluster from the density of node IDs around this peer's.
func (p *Placer) estimatePeerCount() int {
	distances := sliceutil.Map(p.Overlay.GetNeighbors(), func(neighbor overlay.Contact) uint64 {
		return binary.BigEndian.Uint64(neighbor.ID[:]) ^ binary.BigEndian.Uint64(p.Peers.Self.ID[:])
	})
	if len(distances) <= 2*densitySampleSize {
		return len(distances) + 1
	}
	slices.Sort(distances)
	estimate := (densitySampleSize - 1) * math.Exp2(64) / float64(distances[densitySampleSize-1]+1)
	return max(len(distances)+1, int(min(estimate, float64(p.Layout.Count))))
}

// LoadLocations locates every bucket, so that later reads and writes go directly to the holders. In a new cluster, it
// first has the buckets' roots recruit their members. It runs by itself once a peer is in use.
func (p *Placer) LoadLocations(ctx context.Context) error {
	p.AlwaysOn.Refresh(ctx, directoryMaxAge)
	buckets := p.Layout.ListBuckets()
	if _, err := p.Locator.Locate(ctx, buckets); err != nil {
		return err
	}
	err := p.resolveAtRoots(ctx, buckets, true)
	p.Holdings.ObserveInitialization(!slices.ContainsFunc(buckets, p.Locator.IsVacant))
	return err
}

// ResolveMembers finds the members of b for a write, or has it created.
func (p *Placer) ResolveMembers(ctx context.Context, b bucket.Number) error {
	var refreshing sync.WaitGroup
	defer refreshing.Wait()
	refreshing.Go(func() { p.AlwaysOn.Refresh(ctx, maximumAlwaysOnInterval) }) // a peer's first write must know its always-on members
	if p.Locator.IsVacant(b) {
		// Unlike a creation, this lookup is hedged against dead hops. After a failure, the roots are asked next.
		_, _ = p.Locator.Locate(ctx, []bucket.Number{b})
	}
	return p.resolveAtRoots(ctx, []bucket.Number{b}, false)
}

// resolveAtRoots asks the roots about those of buckets whose cached locations have too few members, and has the roots create
// those without any.
func (p *Placer) resolveAtRoots(ctx context.Context, buckets []bucket.Number, onlyInNewCluster bool) error {
	buckets = sliceutil.Filter(buckets, func(b bucket.Number) bool { return locator.CountMembers(p.Locator.GetLocations(b)) < bucket.CopyCount })
	vacant := sliceutil.Filter(buckets, p.Locator.IsVacant)
	createErr := p.routeCreation(ctx, vacant, onlyInNewCluster)
	if _, err := p.Locator.LocateAtRoots(ctx, buckets); err != nil {
		return err
	}
	return createErr
}

// PreloadLocations schedules LoadLocations once the overlay has stopped growing.
func (p *Placer) PreloadLocations() {
	for previousCount := -1; ; {
		count := len(p.Overlay.GetNeighbors())
		if count == previousCount && count >= bucket.CopyCount-1 {
			p.Locator.RecordMisses(locator.BulkLoadMissCount)
			return
		}
		if previousCount = count; !goroutine.Sleep(p.Lifetime, overlayQuietPeriod) {
			return
		}
	}
}
