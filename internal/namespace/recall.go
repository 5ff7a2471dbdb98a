package namespace

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// A recall asks the holder of a delegation to commit its reserved names and to remove the delegation. If the holder does
// not answer, the caller marks the delegation as revoked, which ends new reservations, and removes it after a grace period.
// A holder that can reach the ring has committed its names by then. Any other may lose one, and fences its process.

const (
	// recallTimeout is how long the holder has to answer, and how long after the start of a recall a lookup waits for it.
	recallTimeout         = 500 * time.Millisecond
	revocationGracePeriod = 3 * time.Second
	revocationPollDelay   = 200 * time.Millisecond
)

var recallMethod = &rpc.Method{ID: 404, Name: "namespace.RecallDelegation", Callers: rpc.RolePeer, MaxRequestSize: 64}

// delegatedError ends an attempt that needs a recall first.
type delegatedError struct {
	directory  id.Identity
	delegation version.Delegation
}

func (e *delegatedError) Error() string {
	return fmt.Sprintf("the directory is delegated to the peer at %s", e.delegation.Address)
}

// recall is the removal of one delegation, which all of this peer's callers share.
type recall struct {
	startTime time.Time
	done      chan struct{}
	err       error
}

// recallIfDelegated reports whether attemptErr asked for a recall that has now succeeded. Otherwise it returns the error.
func (n *Namespace) recallIfDelegated(ctx context.Context, attemptErr error) (isRecalled bool, err error) {
	delegated, isDelegated := errors.AsType[*delegatedError](attemptErr)
	if !isDelegated {
		return false, attemptErr
	}
	n.recallTimes.Set(delegated.directory, time.Now())
	err = n.startRecall(delegated.directory, delegated.delegation).wait(ctx)
	return err == nil, err
}

// RecallForLookup follows a lookup that has not found a name in directory, and reports whether to repeat it. A reserved
// name is not acknowledged, so a lookup need not wait for a holder that is silent, or for a ring without a majority.
func (n *Namespace) RecallForLookup(ctx context.Context, directory tree.Node, isMount bool) bool {
	if !directory.Exists() || directory.Root.Delegation == nil || (isMount && n.isOwnDelegation(directory.Root.Delegation)) || !n.Tree.Ring.KnowsLeader() {
		return false
	}
	n.recallTimes.Set(directory.Identity, time.Now())
	running := n.startRecall(directory.Identity, *directory.Root.Delegation)
	ctx, cancel := context.WithDeadline(ctx, running.startTime.Add(recallTimeout))
	defer cancel()
	return !directory.Root.Delegation.IsRevoked && running.wait(ctx) == nil
}

func (r *recall) wait(ctx context.Context) error {
	select {
	case <-r.done:
		return r.err
	case <-ctx.Done():
		return errkind.NewContextError(ctx, "recall the delegation of a directory")
	}
}

// startRecall returns the running recall of delegation, which may be this peer's own.
func (n *Namespace) startRecall(directory id.Identity, delegation version.Delegation) *recall {
	t := &n.delegations
	t.mu.Lock()
	defer t.mu.Unlock()
	if running := t.recalls[delegation.Token]; running != nil {
		return running
	}
	started := &recall{startTime: time.Now(), done: make(chan struct{})}
	t.recalls[delegation.Token] = started
	go func() {
		ctx, cancel := context.WithTimeout(n.lifetime, DefaultTimeout)
		defer cancel()
		remove := n.recallFromHolder
		if n.isOwnDelegation(&delegation) {
			remove = n.returnDelegation
		}
		// Whatever became of the recall's own commits, the caller's change has not been attempted.
		if err := remove(ctx, directory, delegation); errkind.Of(err) == errkind.NoSpace {
			started.err = err
		} else if err != nil {
			started.err = errkind.Unavailable.Errorf("recall the delegation of a directory from the peer at %s: %v", delegation.Address, err)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.recalls, delegation.Token)
		close(started.done)
	}()
	return started
}

// returnDelegation is the holder's side of a recall.
func (n *Namespace) returnDelegation(ctx context.Context, directory id.Identity, delegation version.Delegation) error {
	var commits errgroup.Group
	for _, reservation := range n.delegations.beginReturn(directory, delegation.Token) {
		commits.Go(func() error { return reservation.commit(ctx) })
	}
	err := commits.Wait()
	if err == nil {
		_, err = n.replaceDelegation(ctx, directory, delegation.Token, func(*version.Delegation) *version.Delegation { return nil })
	}
	n.delegations.finishReturn(directory, delegation.Token, err != nil && n.lifetime.Err() == nil)
	return err
}

// returnAllDelegations saves other peers the grace period after this one has stopped.
func (n *Namespace) returnAllDelegations() {
	ctx, cancel := context.WithTimeout(n.lifetime, recallTimeout)
	defer cancel()
	n.delegations.mu.Lock()
	held := maps.Clone(n.delegations.held)
	n.delegations.mu.Unlock()
	goroutine.RunInParallel(slices.Collect(maps.Keys(held)), func(directory id.Identity) {
		_ = n.startRecall(directory, n.newDelegation(held[directory])).wait(ctx)
	})
}

func (n *Namespace) recallFromHolder(ctx context.Context, directory id.Identity, delegation version.Delegation) error {
	delegation.IsRevoked = true
	for revocationTime := (time.Time{}); n.callHolder(ctx, directory, delegation) != nil; goroutine.Sleep(ctx, revocationPollDelay) {
		isExpired := !revocationTime.IsZero() && time.Since(revocationTime) >= revocationGracePeriod
		previous, err := n.replaceDelegation(ctx, directory, delegation.Token, func(current *version.Delegation) *version.Delegation {
			if current.IsRevoked && isExpired {
				return nil
			}
			return &delegation
		})
		if err != nil || previous == nil || (previous.IsRevoked && isExpired) {
			return err
		}
		if !previous.IsRevoked || revocationTime.IsZero() {
			revocationTime = time.Now()
		}
	}
	return nil
}

func (n *Namespace) callHolder(ctx context.Context, directory id.Identity, delegation version.Delegation) error {
	ctx, cancel := context.WithTimeout(ctx, recallTimeout)
	defer cancel()
	return n.Transport.Call(ctx, delegation.Address, recallMethod, &namespacepb.RecallRequest{Directory: directory[:], Token: delegation.Token}, &namespacepb.RecallReply{})
}

func (n *Namespace) handleRecall(ctx context.Context, _ *rpc.Caller, request *namespacepb.RecallRequest) (*namespacepb.RecallReply, error) {
	directory, err := id.IdentityFromBytes(request.Directory)
	if err != nil {
		return nil, err
	}
	n.recallTimes.Set(directory, time.Now())
	return &namespacepb.RecallReply{}, n.startRecall(directory, version.Delegation{Address: n.Transport.Address(), Token: request.Token}).wait(ctx)
}

// replaceDelegation commits what getNext returns in the place of the delegation with token, and returns that delegation,
// or nil if directory does not have it.
func (n *Namespace) replaceDelegation(ctx context.Context, directory id.Identity, token uint64, getNext func(*version.Delegation) *version.Delegation) (previous *version.Delegation, err error) {
	_, _, err = n.Tree.Update(ctx, func(drafts *tree.Change) error {
		node, err := drafts.Load(ctx, directory)
		if previous = nil; !node.Exists() || node.Root.Delegation == nil || node.Root.Delegation.Token != token {
			return err
		}
		if previous = node.Root.Delegation; !previous.Equal(getNext(previous)) {
			drafts.GetUpload().UseReserve() // It may precede the removal of a directory from a full cluster.
			drafts.SetDelegation(node, getNext(previous))
		}
		return nil
	})
	return previous, err
}
