package mount

import (
	"errors"
	"runtime/debug"
	"slices"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/pumalo/pumalo/internal/boundedcache"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/goroutine"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
)

// The kernel locks a directory for the whole request that changes it, and lookups and listings there wait for that lock.
// So each such change runs on a goroutine of its own, and a slow one is detached from its request (detached_change.go).

const (
	// detachDelay is how long a change keeps the kernel's lock, and queuedDetachDelay how long if another one is detached.
	detachDelay       = 500 * time.Millisecond
	queuedDetachDelay = 20 * time.Millisecond
)

// changedEntry is a name that a change creates, replaces, removes or links to.
type changedEntry struct {
	dentry
	// child is the inode that the kernel must find under the name to send the request, and nil if it needs none.
	child *inode
}

// runningChange is one change of the entries or attributes of directories.
type runningChange struct {
	record  journal.Record // while it is detached
	request *request
	// entries is empty for a change of the attributes of request.inode.
	entries []changedEntry
	// systemCall and walked are the caller's, once the change is detached.
	systemCall string
	walked     walkedPaths

	done chan struct{}
	// These are final once done is closed. discard frees a result that the kernel does not get.
	result  any
	err     error
	discard func()
}

// changeTable has the directory changes in progress.
type changeTable struct {
	// repeatedCalls has each thread's last system call that got ESTALE. The kernel repeats a call only once.
	repeatedCalls *boundedcache.Cache[uint32, string]
	detachedCount atomic.Int32

	mu sync.Mutex
	// lockHolders orders the changes of each directory, which the kernel's lock does not do for a detached one.
	lockHolders map[*inode]*runningChange
	// detached is indexed by thread ID.
	detached map[uint32]*runningChange
	// detachedOpens counts, for each name, the detached CREATEs whose answer the kernel may not have applied yet.
	detachedOpens map[dentry]int
}

func (t *changeTable) initialize() {
	t.repeatedCalls = boundedcache.New[uint32, string](treefs.MaxCachedThreads)
	t.lockHolders, t.detached = map[*inode]*runningChange{}, map[uint32]*runningChange{}
	t.detachedOpens = map[dentry]int{}
}

// getUnusedEntry returns name in the request's directory, for a change that creates it.
func (r *request) getUnusedEntry(name string) changedEntry {
	return changedEntry{dentry: r.Inode.NewEntry(name)}
}

// getUsedEntry returns entry, for a change that removes or moves it.
func (r *request) getUsedEntry(entry dentry) changedEntry {
	return changedEntry{entry, r.fs.inodes.FindChild(entry)}
}

// changeDirectory returns the result of commit, which changes entries or else the attributes of the request's directory.
// commit can outlive the request, so it must not use the request's buffers. discard may be nil.
func changeDirectory[Result any](
	r *request, commit func(*request) (Result, error), discard func(Result), entries ...changedEntry,
) (Result, error) {
	r.changesDirectory = true
	change, err := r.resumeChange(entries)
	if err != nil {
		return *new(Result), err
	}
	if change == nil {
		change = &runningChange{entries: entries, done: make(chan struct{}), request: &request{fs: r.fs}}
		r.CopyTo(&change.request.Request)
		go change.run(func() error {
			result, err := commit(change.request)
			if change.result = result; err == nil && discard != nil {
				change.discard = func() { discard(result) }
			}
			return err
		})
		if !change.waitBriefly() && change.detach() {
			return *new(Result), syscall.ESTALE
		}
	}
	err = change.wait(r)
	if !isStale(err) {
		r.fs.changes.repeatedCalls.Invalidate(r.Caller.Pid)
	}
	result, _ := change.result.(Result)
	return result, err
}

// changeEntries is changeDirectory for a change without a result.
func (r *request) changeEntries(commit func(*request) error, entries ...changedEntry) error {
	_, err := changeDirectory(r, func(r *request) (struct{}, error) { return struct{}{}, commit(r) }, nil, entries...)
	return err
}

// isStale reports whether the kernel gets ESTALE for err.
func isStale(err error) bool {
	return errkind.Of(err) == errkind.Stale || errors.Is(err, syscall.ESTALE)
}

func (c *runningChange) run(commit func() error) {
	goroutine.GrowStack()
	defer close(c.done)
	defer c.request.Finish()
	defer func() {
		if value := recover(); value != nil { // as go-fuse does for a handler
			c.err = errkind.Internal.Errorf("panic in FS handler: %v\n%s", value, debug.Stack())
		}
	}()
	directories := c.listDirectories()
	if c.err = c.lockDirectories(directories); c.err == nil {
		defer c.unlockDirectories(directories)
		c.err = commit()
	}
}

// listDirectories returns the directories that the change modifies or can remove.
func (c *runningChange) listDirectories() []*inode {
	directories := []*inode{c.request.Inode}
	for _, entry := range c.entries {
		directories = append(directories, entry.Parent)
		if child := c.request.fs.inodes.FindChild(entry.dentry); child != nil && child.Kind == nodes.CurrentDirectory {
			directories = append(directories, child)
		}
	}
	return directories
}

func (c *runningChange) lockDirectories(directories []*inode) error {
	t := &c.request.fs.changes
	for {
		t.mu.Lock()
		index := slices.IndexFunc(directories, func(directory *inode) bool { return t.lockHolders[directory] != nil })
		if index < 0 {
			for _, directory := range directories {
				t.lockHolders[directory] = c
			}
			t.mu.Unlock()
			return nil
		}
		holder := t.lockHolders[directories[index]]
		t.mu.Unlock()
		select {
		case <-holder.done:
		case <-c.request.Done():
			return errkind.NewContextError(c.request, "wait for an earlier change of the directory")
		}
	}
}

func (c *runningChange) unlockDirectories(directories []*inode) {
	t := &c.request.fs.changes
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, directory := range directories {
		delete(t.lockHolders, directory)
	}
}

// waitBriefly reports whether the change has ended within the time for which it may keep the kernel's lock.
func (c *runningChange) waitBriefly() bool {
	delay := detachDelay
	if c.request.fs.changes.detachedCount.Load() > 0 {
		delay = queuedDetachDelay
	}
	select {
	case <-c.done:
		return true
	case <-time.After(delay):
		return false
	}
}

// wait returns the error of the change. The end of r cancels it.
func (c *runningChange) wait(r *request) error {
	select {
	case <-c.done:
		return c.err // r.Done would start timers and another reader.
	default:
	}
	select {
	case <-c.done:
	case <-r.Done():
		if errkind.Of(r.Err()) == errkind.Canceled { // The change's own deadline is not later than that of r.
			c.cancel()
		}
		<-c.done
	}
	return c.err
}

// cancel returns once the change has ended, which it may do with success.
func (c *runningChange) cancel() {
	c.request.Cancel()
	<-c.done
}
