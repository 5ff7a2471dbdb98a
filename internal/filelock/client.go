// Package filelock implements cluster-wide flock and fcntl locks on ring records: sessions that fence commits, and a
// queue in which waiters are notified in order. See docs/formats/records.md and journal/file-locks.md.
package filelock

import (
	"context"
	"errors"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/rpc"
)

const (
	// These apply to each user of this peer. maxHeldLocks keeps one from filling the ring's record table.
	maxRequestsPerFile = 16384
	maxHeldLocks       = 16384
	// cleanupTimeout is how long a canceled call or Close waits for the ring.
	cleanupTimeout = time.Second
)

// ErrClosed fails the requests of a Client that is closed.
var ErrClosed = errkind.Unavailable.Errorf("the peer is stopping")

// Config holds the dependencies of a Client.
type Config struct {
	Ring pointer.Ring
	// Transport carries the notifications between waiting peers.
	Transport rpc.Transport
	Logger    *slog.Logger
}

// Client is one peer's side of the lock protocol. It is safe for concurrent use.
type Client struct {
	ring      pointer.Ring
	transport rpc.Transport
	logger    *slog.Logger

	lifetime   context.Context
	stop       context.CancelFunc
	background sync.WaitGroup
	// sessionSemaphore lets one goroutine at a time create a session.
	sessionSemaphore chan struct{}

	mu           sync.Mutex
	journal      *journal.Journal // nil without a keeper
	session      *Session
	files        map[id.Identity]*lockedFile
	otherMarkers map[id.Identity]*foundMarkers
	requestCount uint64
	lastUseTime  time.Time // when an entry last left files
}

// New returns a Client and registers its RPC handler.
func New(config Config) *Client {
	c := &Client{
		ring: config.Ring, transport: config.Transport, logger: config.Logger,
		sessionSemaphore: make(chan struct{}, 1), files: make(map[id.Identity]*lockedFile), otherMarkers: make(map[id.Identity]*foundMarkers),
	}
	c.lifetime, c.stop = context.WithCancel(context.Background())
	rpc.Handle(config.Transport, notifyMethod, c.handleNotification)
	return c
}

// Close fails all waiters, ends the session, and notifies the waiters on other peers. If the ring does not answer,
// the locks expire.
func (c *Client) Close() {
	c.mu.Lock()
	c.stop()
	identities := slices.Collect(maps.Keys(c.files))
	c.mu.Unlock()
	c.background.Wait()

	c.mu.Lock()
	session := c.session
	c.session = nil
	c.mu.Unlock()
	ctx, cancel := context.WithTimeout(context.Background(), cleanupTimeout)
	defer cancel()
	if session == nil || len(identities) == 0 || session.deleteRecord(ctx) != nil {
		return
	}
	goroutine.RunInParallel(identities, func(identity id.Identity) {
		if records, err := readFileRecords(ctx, c.ring, identity); err == nil {
			records.removeSession(session.name)
			c.notifyFirstWaiter(ctx, identity, records.listAddresses(newSchedule(records, session.name, nil, nil, nil).grantableSessions))
		}
	})
}

// HoldsLock reports whether owner holds any lock on identity, in a session that is not known to be lost. It makes no
// network call.
func (c *Client) HoldsLock(identity id.Identity, owner uint64) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	file := c.files[identity]
	return file != nil && !file.session.IsLost() && file.hasOwnerLocked(owner)
}

// TestLock returns a lock that excludes lock, or one of type Unlock if there is none. The PID of a lock on another
// workstation is zero.
func (c *Client) TestLock(ctx context.Context, identity id.Identity, lock Lock) (Lock, error) {
	records, err := readFileRecords(ctx, c.ring, identity)
	if err != nil || lock.Type == Unlock {
		return Lock{}, err
	}
	var session string
	c.mu.Lock()
	if c.session != nil && !c.session.IsLost() {
		session = c.session.name
	}
	if file := c.files[identity]; lock.IsFlock && file != nil && file.session == c.session && session != "" {
		_, others := records.locks.splitBySession(session)
		records.locks = slices.Concat(others, file.held) // After a local hand-over, the ring names an earlier owner.
	}
	c.mu.Unlock()
	waiter := (&request{Lock: lock}).encodeWaiter(session)
	if records.locks.findConflict(waiter, session) != nil {
		_, err = records.removeExpiredSessions(ctx, c.ring, session)
	}
	held := records.locks.findConflict(waiter, session)
	if held == nil || err != nil {
		return Lock{}, err
	}
	conflict := Lock{Type: Shared, Start: held.Start, End: held.End}
	if held.IsExclusive {
		conflict.Type = Exclusive
	}
	if held.Session == session {
		conflict.PID = held.Pid
	}
	return conflict, nil
}

// TryLock takes lock in place of its owner's locks in that range, and returns the session that holds it. It fails with
// errkind.WouldBlock if another owner holds a conflicting lock or is being handed one, with errkind.TooManyLocks if
// the user has 512 on the file or maxHeldLocks on this peer,
// and with ErrSessionLost if it finds that the owner's locks on the file have expired.
//
// After an error the owner has no new lock. A downgrade that fails because of the ring or ctx may still take effect.
func (c *Client) TryLock(ctx context.Context, identity id.Identity, lock Lock) (*Session, error) {
	return c.acquireLock(ctx, identity, &request{Lock: lock})
}

// WaitForLock is TryLock that waits, behind earlier waiters, until it has the lock or ctx ends. Once it is queued it
// also waits through outages. An fcntl request that would close a cycle of waiters fails with errkind.Deadlock. As on
// Linux, an flock conversion that must wait first releases the lock that its owner holds.
func (c *Client) WaitForLock(ctx context.Context, identity id.Identity, lock Lock) (*Session, error) {
	if lock.IsFlock && c.HoldsLock(identity, lock.Owner) {
		if session, err := c.TryLock(ctx, identity, lock); !errors.Is(err, errkind.WouldBlock) {
			return session, err
		}
		if err := c.Unlock(ctx, identity, lock); err != nil {
			return nil, err
		}
	}
	return c.acquireLock(ctx, identity, &request{Lock: lock, canWait: true})
}

// Unlock releases the range of lock, whatever its Type. After an error the release is repeated in the background. The
// loss of the session is not an error, but Session.IsLost reports it from then on.
func (c *Client) Unlock(ctx context.Context, identity id.Identity, lock Lock) error {
	c.mu.Lock()
	file := c.files[identity]
	if file != nil && file.session != nil {
		file.held = file.held.removeRange(lock.encode(file.session.name))
		file.saveRecordLocked()
	}
	c.mu.Unlock()
	if file == nil {
		return nil
	}
	return c.flushFile(ctx, identity)
}

func (c *Client) acquireLock(ctx context.Context, identity id.Identity, request *request) (*Session, error) {
	if (request.Type != Shared && request.Type != Exclusive) || request.Start > request.End {
		return nil, errkind.Invalid.Errorf("lock has type %d and range %d to %d; expected a shared or exclusive lock with start <= end", request.Type, request.Start, request.End)
	}
	session, err := c.runRequest(ctx, identity, request)
	if err != nil && errors.Is(ctx.Err(), context.Canceled) {
		cleanupCtx, cancel := context.WithTimeout(c.lifetime, cleanupTimeout)
		defer cancel()
		_ = c.flushFile(cleanupCtx, identity) // It is repeated in the background.
	}
	return session, err
}

// flushFile returns once the ring has the locks and waiters that this peer has now on identity.
func (c *Client) flushFile(ctx context.Context, identity id.Identity) error {
	_, err := c.runRequest(ctx, identity, &request{})
	return err
}

func (c *Client) runRequest(ctx context.Context, identity id.Identity, request *request) (*Session, error) {
	request.deadline, _ = ctx.Deadline()
	request.done = make(chan struct{})
	file, err := c.addRequest(identity, request)
	if err != nil {
		return nil, err
	}
	select {
	case <-request.done:
	case <-ctx.Done():
		c.mu.Lock()
		request.finishLocked(nil, ctx.Err())
		file.dropFinishedLocked()
		c.mu.Unlock()
		file.wakeup.Notify()
	}
	return request.session, request.err
}

func (c *Client) addRequest(identity id.Identity, request *request) (*lockedFile, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.lifetime.Err() != nil {
		return nil, ErrClosed
	}
	file := c.files[identity]
	if request.Type != Unlock {
		if err := c.checkUserLimitsLocked(file, request.UID); err != nil {
			return nil, err
		}
	}
	if file == nil {
		file = &lockedFile{client: c, identity: identity, deadlockCheckTime: time.Now(), wakeup: goroutine.NewSignal()}
		c.files[identity] = file
		c.background.Go(file.serveRequests)
	}
	request.holdsOtherLock = request.canWait && !request.IsFlock && c.holdsOtherLockLocked(file, request.Owner)
	c.requestCount++
	request.sequence, file.requests = c.requestCount, append(file.requests, request)
	file.wakeup.Notify()
	return file, nil
}

// checkUserLimitsLocked admits one more lock request on file, which may be nil.
func (c *Client) checkUserLimitsLocked(file *lockedFile, uid uint32) error {
	requestCount, heldCount := 0, 0
	if file != nil && len(file.requests) >= maxRequestsPerFile {
		for _, pending := range file.requests {
			if pending.Type != Unlock && pending.UID == uid {
				requestCount++
			}
		}
	}
	if len(c.files)*maxLocksPerFile >= maxHeldLocks {
		for _, other := range c.files {
			heldCount += other.held.countLocksOf(uid)
		}
	}
	switch {
	case requestCount >= maxRequestsPerFile:
		return errkind.TooManyLocks.Errorf("%d lock requests of uid %d on this peer wait for the file, which is the limit", requestCount, uid)
	case heldCount >= maxHeldLocks:
		return errkind.TooManyLocks.Errorf("uid %d holds %d locks on this peer, and the limit is %d", uid, heldCount, maxHeldLocks)
	}
	return nil
}
