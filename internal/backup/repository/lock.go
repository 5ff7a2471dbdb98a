package repository

import (
	"context"
	"crypto/rand"
	"errors"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/pumalo/pumalo/internal/backup/backuppb"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/process"
)

// A lock is an object. A process writes its own and then lists the others, so of two that conflict at least one sees the other.
// No clock decides about safety: an abandoned lock is deleted, which its holder finds out before its decisive writes.
const (
	lockRenewalInterval = time.Minute
	// abandonedLockAge is measured by the destination's own modification times.
	abandonedLockAge   = 10 * time.Minute
	lockReleaseTimeout = 10 * time.Second
)

// Operation is what holds a lock. A prune excludes every other.
type Operation string

// The operations.
const (
	OperationCreate  Operation = "create"
	OperationRestore Operation = "restore"
	OperationVerify  Operation = "verify"
	OperationPrune   Operation = "prune"
)

// Lock is held during RunLocked.
type Lock struct {
	repository *Repository
	value      *backuppb.Lock

	mu  sync.Mutex
	key string
}

// RunLocked calls run, or fails at once with errkind.WouldBlock. A restore or verify goes on without a lock if it cannot write one,
// so that it works on read-only media.
func (r *Repository) RunLocked(ctx context.Context, operation Operation, run func(*Lock) error) error {
	switch operation {
	case OperationCreate:
		r.createReserve(ctx)
	case OperationPrune:
		r.deleteReserve(ctx)
		defer r.createReserve(ctx)
	case OperationRestore, OperationVerify:
	}
	host, _ := os.Hostname() // Without a name, the lock only expires later.
	lock := &Lock{repository: r, key: lockPrefix + rand.Text(), value: &backuppb.Lock{Operation: string(operation), Host: []byte(host), ProcessId: int64(os.Getpid())}}
	defer func() {
		ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), lockReleaseTimeout)
		defer cancel()
		_ = r.deleteObject(ctx, lock.key) // A lock that is not deleted expires.
	}()
	if err := r.putMessage(ctx, lock.key, lock.value); err != nil {
		if operation == OperationRestore || operation == OperationVerify {
			return run(nil)
		}
		return err
	}
	for isSettled := false; !isSettled; {
		var err error
		if isSettled, err = lock.checkOthers(ctx); err != nil {
			return err
		}
	}
	renewalContext, stopRenewals := context.WithCancel(ctx)
	var renewer sync.WaitGroup
	renewer.Go(func() {
		for goroutine.Sleep(renewalContext, lockRenewalInterval) {
			lock.renew(ctx)
		}
	})
	defer renewer.Wait()
	defer stopRenewals()
	return run(lock)
}

// checkOthers reports false if a lock has been deleted, because its holder may just have renewed it under another key.
func (l *Lock) checkOthers(ctx context.Context) (isSettled bool, err error) {
	r := l.repository
	objects, err := r.listFinished(ctx, lockPrefix)
	ownIndex := slices.IndexFunc(objects, func(object objectInfo) bool { return object.key == l.key })
	if err != nil {
		return false, err
	} else if ownIndex < 0 {
		return false, r.newLockLostError()
	}
	isSettled = true
	for index, object := range objects {
		if index == ownIndex {
			continue
		}
		other := &backuppb.Lock{Operation: string(OperationPrune)} // what a corrupt one counts as
		err := r.readMessage(ctx, object.key, other)
		age := objects[ownIndex].modifyTime.Sub(object.modifyTime)
		hasExited := len(other.Host) > 0 && string(other.Host) == string(l.value.Host) &&
			(errors.Is(syscall.Kill(int(other.ProcessId), 0), syscall.ESRCH) || process.WasKilled(uint32(other.ProcessId)))
		switch {
		case err != nil && !IsDamage(err):
			return false, err
		case errkind.Of(err) == errkind.NotFound:
			isSettled = false
		case other.Operation != string(OperationPrune) && l.value.Operation != string(OperationPrune):
		case age > abandonedLockAge || hasExited:
			if err := r.deleteObject(ctx, object.key); err != nil {
				return false, err
			}
			isSettled = false
		default:
			return false, errkind.WouldBlock.Errorf("%q is locked by `pumalo backup %s`, process %d on %q; the lock %q ends with that process, or %s after its last renewal",
				r.Name, other.Operation, other.ProcessId, other.Host, object.key, abandonedLockAge)
		}
	}
	return isSettled, nil
}

func (r *Repository) newLockLostError() error {
	return errkind.LockLost.Errorf("another process has taken over the lock of %q, which was not renewed for %s", r.Name, abandonedLockAge)
}

// renew moves the lock to a new key, because rewriting the old one could revive it after its deletion. After a failure the lock only ages.
func (l *Lock) renew(ctx context.Context) {
	l.mu.Lock()
	defer l.mu.Unlock()
	otherKey := lockPrefix + rand.Text()
	if l.repository.putMessage(ctx, otherKey, l.value) == nil && l.checkLocked(ctx) == nil {
		l.key, otherKey = otherKey, l.key
	}
	_ = l.repository.deleteObject(ctx, otherKey)
}

// Check succeeds only if the lock has been held without a gap.
func (l *Lock) Check(ctx context.Context) error {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.checkLocked(ctx)
}

func (l *Lock) checkLocked(ctx context.Context) error {
	_, err := l.repository.readObject(ctx, l.key, 0, -1)
	if errkind.Of(err) == errkind.NotFound {
		return l.repository.newLockLostError()
	}
	return err
}
