package witness

import (
	"context"
	"errors"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/ring/insync"
	"github.com/pumalo/pumalo/internal/ring/ringpb"
)

const (
	grantTimeout = LeaseDuration / 2

	exclusionTimeout    = 3 * MaxWait
	exclusionRetryDelay = 50 * time.Millisecond
)

var errExcluded = errkind.Unavailable.Errorf("has been excluded by a leader, and may lack commits")

func newRequest(clusterID uint64, set *ringpb.InSyncSet, memberID uint64, witness *ringpb.Participant) *ringpb.WitnessRequest {
	return &ringpb.WitnessRequest{
		Name: witness.GetName(), Incarnation: witness.GetIncarnation(), ClusterId: clusterID, MemberId: memberID, LogTerm: set.LogTerm, LogIndex: set.LogIndex,
	}
}

// AcquireLease gets leases under set for the member whose own witness s is. They last for LeaseDuration from the call.
// The error is a clause whose subject is the member.
func (s *Service) AcquireLease(ctx context.Context, clusterID uint64, set *ringpb.InSyncSet, memberID uint64) error {
	if s.grantLease(newRequest(clusterID, set, memberID, nil)) != nil {
		return errExcluded
	}
	ctx, cancel := context.WithTimeout(ctx, grantTimeout)
	defer cancel()
	results := make(chan error, len(set.Witnesses))
	for _, witness := range set.Witnesses {
		go func() {
			results <- s.transport.Call(ctx, witness.Address, ringpb.MethodGrantStandby, newRequest(clusterID, set, memberID, witness), &ringpb.Empty{})
		}()
	}
	grantCount, quorum, isExcluded := 0, insync.GetLeaseQuorum(len(set.Witnesses)), false
	for range set.Witnesses {
		if err := <-results; err != nil {
			isExcluded = isExcluded || errors.Is(err, errkind.Stale)
		} else if grantCount++; grantCount == quorum {
			return nil
		}
	}
	if isExcluded {
		return errExcluded
	}
	return errkind.Unavailable.Errorf("needs %d of the %d witnesses, and %d answer and have not restarted", quorum, len(set.Witnesses), grantCount)
}

// ExcludeMember returns once the member has no lease under the set and can get none. It reports false if ctx ends first.
// It also calls each witness at the address that it has announced to selector.
func (s *Service) ExcludeMember(ctx context.Context, clusterID uint64, exclusion insync.Exclusion, selector *Selector) bool {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	set, quorum := exclusion.Set, insync.GetExclusionQuorum(len(exclusion.Set.Witnesses))
	weights := make(chan int, len(set.Witnesses)+1)
	callWitness := func(witness *ringpb.Participant, weight int) {
		request := newRequest(clusterID, set, exclusion.Member.MemberId, witness)
		for attempt := 0; attempt == 0 || goroutine.Sleep(ctx, exclusionRetryDelay); attempt++ {
			address := witness.Address
			if attempt%2 == 1 && witness != exclusion.Member {
				address = selector.getAddress(witness)
			}
			callContext, cancel := context.WithTimeout(ctx, exclusionTimeout)
			err := s.transport.Call(callContext, address, ringpb.MethodExcludeMember, request, &ringpb.Empty{})
			if cancel(); err == nil {
				weights <- weight
				return
			}
		}
	}
	for _, witness := range set.Witnesses {
		go callWitness(witness, 1)
	}
	go callWitness(exclusion.Member, quorum)
	for total := 0; total < quorum; {
		select {
		case weight := <-weights:
			total += weight
		case <-ctx.Done():
			return false
		}
	}
	return true
}
