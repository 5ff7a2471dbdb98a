package namespace

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace/namespacepb"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// Release 0.2.0 reserves the unused names of a directory without a commit while the directory's version has a delegation
// to it. This release takes no delegation, and recalls each one that it finds before it relies on a name being unused.
//
// A recall asks the holder to commit its reserved names and to remove the delegation. If the holder does not answer, the
// caller marks the delegation as revoked, which ends new reservations, and removes it after a grace period.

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

// checkUnusedNames fails with a *delegatedError if names that directory lacks may be reserved.
func checkUnusedNames(directory tree.Node) error {
	if directory.Root.Delegation == nil {
		return nil
	}
	return &delegatedError{directory.Identity, *directory.Root.Delegation}
}

// recallTable has the running recalls, by token.
type recallTable struct {
	mu      sync.Mutex
	running map[uint64]*recall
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
	err = n.startRecall(delegated.directory, delegated.delegation).wait(ctx)
	return err == nil, err
}

// RecallForLookup follows a lookup that has not found a name in directory, and reports whether to repeat it. A reserved
// name is not acknowledged, so a lookup need not wait for a holder that is silent, or for a ring without a majority.
func (n *Namespace) RecallForLookup(ctx context.Context, directory tree.Node) bool {
	if !directory.Exists() || directory.Root.Delegation == nil || !n.Tree.Ring.KnowsLeader() {
		return false
	}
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

// startRecall returns the running recall of delegation, which may be this peer's own from before its upgrade.
func (n *Namespace) startRecall(directory id.Identity, delegation version.Delegation) *recall {
	t := &n.recalls
	t.mu.Lock()
	defer t.mu.Unlock()
	if running := t.running[delegation.Token]; running != nil {
		return running
	}
	started := &recall{startTime: time.Now(), done: make(chan struct{})}
	t.running[delegation.Token] = started
	go func() {
		ctx, cancel := context.WithTimeout(n.lifetime, DefaultTimeout)
		defer cancel()
		remove := n.recallFromHolder
		if delegation.Address == n.Transport.Address() {
			remove = n.removeOwnDelegation
		}
		// Whatever became of the recall's own commits, the caller's change has not been attempted.
		if err := remove(ctx, directory, delegation); errkind.Of(err) == errkind.NoSpace {
			started.err = err
		} else if err != nil {
			started.err = errkind.Unavailable.Errorf("recall the delegation of a directory from the peer at %s: %v", delegation.Address, err)
		}
		t.mu.Lock()
		defer t.mu.Unlock()
		delete(t.running, delegation.Token)
		close(started.done)
	}()
	return started
}

// removeOwnDelegation needs no grace period, because the reservations ended with the process that made them.
func (n *Namespace) removeOwnDelegation(ctx context.Context, directory id.Identity, delegation version.Delegation) error {
	_, err := n.replaceDelegation(ctx, directory, delegation.Token, func(*version.Delegation) *version.Delegation { return nil })
	return err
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
