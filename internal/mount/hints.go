package mount

import (
	"slices"
	"syscall"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/tree"
)

// The kernel keeps the entries of directories as hints, so a path costs one request instead of one per component.
// That request verifies each hint that can have led to its directory, in the same snapshot as its own answer. If one
// is wrong it answers ESTALE, and the kernel walks the path again without hints.
//
// Holds on leased names normally keep a hint from outliving its truth. They fail when a kernel timeout starts late or
// stops during a suspend, and across a failover, so every answer still rests on the verification.
//
// A walk that starts below the wrong hint, at a working directory or descriptor, comes back unchanged. The daemon
// cannot tell that thread's later walks apart, so it lets the hint expire before it answers.

const hintPollInterval = 20 * time.Millisecond

// hintState is the state of a directory's entry in the kernel.
type hintState struct {
	expiryTick uint64
	// isSuppressed stops new hints, so that the present one can expire.
	isSuppressed bool
	// remainingStaleAnswers has, for each thread that met this hint, the ESTALE answers left until it walks again.
	remainingStaleAnswers map[uint32]int

	// The kernel renames its entry only once the renaming thread runs again. Until renameExpiryTick, other threads may
	// therefore have come by previousEntry.
	previousEntry    dentry
	renamingThreadID uint32
	renameExpiryTick uint64
}

// hint is a directory and the entry by which the kernel may have reached it.
type hint struct {
	dentry
	directory *inode
}

// appendLiveHints appends the hints that lead to directory, nearest first. A walk through an expired one has made
// a request of its own, which verified those above it.
func (t *inodeTable) appendLiveHints(hints []hint, directory *inode, threadID uint32) []hint {
	tick := t.clock.tick.Load()
	t.mu.Lock()
	defer t.mu.Unlock()
	for tick < directory.hint.expiryTick && len(directory.dentries) > 0 && len(hints) < maxDepth {
		if state := &directory.hint; tick < state.renameExpiryTick && threadID != state.renamingThreadID {
			hints = append(hints, hint{state.previousEntry, directory})
		}
		hints = append(hints, hint{directory.getDentryLocked(), directory})
		directory = directory.getDentryLocked().parent
	}
	return hints
}

// dropHint records that the kernel removes its entry for the directory with identity.
func (t *inodeTable) dropHint(entry dentry, identity id.Identity) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, child := range entry.parent.children[entry.name] {
		if child.identity == identity {
			child.hint = hintState{}
		}
	}
}

// countStaleAnswer reports whether the thread can be made to walk again, because it has not yet done so for the hint
// of directory. Otherwise it suppresses that hint. lookup is the entry that the thread is looking up, if any.
func (t *inodeTable) countStaleAnswer(directory *inode, threadID uint32, lookup dentry) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	state := &directory.hint
	// The kernel absorbs an error from revalidating a cached entry, and repeats the lookup within the same walk.
	answersPerWalk := 1
	if len(lookup.parent.children[lookup.name]) > 0 {
		answersPerWalk = 2
	}
	if state.remainingStaleAnswers == nil {
		state.remainingStaleAnswers = make(map[uint32]int)
	}
	remaining, isKnown := state.remainingStaleAnswers[threadID]
	if !isKnown {
		remaining = answersPerWalk
	}
	if remaining == 0 {
		state.isSuppressed = true
		return false
	}
	state.remainingStaleAnswers[threadID] = remaining - 1
	return true
}

// restartWalk returns the answer that makes the kernel walk again without the hint of wrong. The kernel repeats mkdir,
// mknod, symlink and link after an ESTALE from their own request, but not from the lookup of the new name.
func (r *request) restartWalk(wrong *inode, lookupName string) error {
	if lookupName == "" || !process.IsCreating(r.caller.Pid, lookupName) {
		return syscall.ESTALE
	}
	t := &r.fs.inodes
	t.mu.Lock()
	defer t.mu.Unlock()
	t.staleCreations[r.caller.Pid] = wrong
	return syscall.ENOENT
}

// takeStaleCreation returns the ESTALE that restartWalk has deferred to this request, if any.
func (r *request) takeStaleCreation() error {
	t := &r.fs.inodes
	t.mu.Lock()
	defer t.mu.Unlock()
	wrong := t.staleCreations[r.caller.Pid]
	if wrong == nil {
		return nil
	}
	delete(t.staleCreations, r.caller.Pid)
	if remaining := wrong.hint.remainingStaleAnswers; remaining != nil {
		remaining[r.caller.Pid] = 0
	}
	return syscall.ESTALE
}

// readDirectory calls read with the request's directory, which may no longer exist, once the hints that led to it
// are verified. As in tree.Read, read may run more than once. lookupName is the name of a LOOKUP, else empty.
func (r *request) readDirectory(lookupName string, read func(snapshot *tree.Snapshot, directory tree.Node) error) error {
	return r.readAfterHints(lookupName, func(snapshot *tree.Snapshot) error {
		directory, err := snapshot.Load(r, r.inode.identity)
		if err != nil {
			return err
		}
		return read(snapshot, directory)
	})
}

// readAfterHints is readDirectory without loading the directory.
func (r *request) readAfterHints(lookupName string, read func(*tree.Snapshot) error) error {
	inodes, credentials := &r.fs.inodes, r.getCredentials()
	var buffer [12]hint
	for hints := inodes.appendLiveHints(buffer[:0], r.inode, r.caller.Pid); ; {
		var wrong *inode
		err := r.readTree(func(snapshot *tree.Snapshot) (err error) {
			if wrong, err = r.findWrongHintCached(snapshot, credentials, hints); err != nil || wrong != nil {
				return err
			}
			return read(snapshot)
		})
		switch {
		case err != nil || wrong == nil:
			return err
		case lookupName == "" && process.IsInDescriptorCall(r.caller.Pid):
			hints = nil
		case inodes.countStaleAnswer(wrong, r.caller.Pid, dentry{r.inode, lookupName}):
			return r.restartWalk(wrong, lookupName)
		default:
			time.Sleep(hintPollInterval)
			hints = inodes.appendLiveHints(buffer[:0], r.inode, r.caller.Pid)
		}
	}
}

// findWrongHint returns the directory of the hint nearest the root that is outdated or that the caller may not use.
func (r *request) findWrongHint(snapshot *tree.Snapshot, credentials *namespace.Credentials, hints []hint) (*inode, error) {
	for _, used := range slices.Backward(hints) {
		parent, err := snapshot.Load(r, used.parent.identity)
		if err != nil {
			return nil, err
		}
		if credentials.CheckDirectory(parent, namespace.AccessExecute) != nil {
			return used.directory, nil
		}
		entry, _, err := r.fs.tree.Versions.LookupEntry(r, parent.Root.Content, used.name)
		if err != nil {
			return nil, tree.ClassifyBlockError(err)
		}
		if entry.Identity != used.directory.identity {
			return used.directory, nil
		}
	}
	return nil, nil
}

// verifyHints is readDirectory for a change that no LOOKUP precedes.
func (r *request) verifyHints() error {
	return r.readDirectory("", func(*tree.Snapshot, tree.Node) error { return nil })
}

// readTree runs read on the tree that the request's directory belongs to.
func (r *request) readTree(read func(*tree.Snapshot) error) error {
	if r.inode.kind == pastDirectory {
		return read(r.inode.view.getSnapshot(r.fs.tree))
	}
	err := r.fs.tree.Read(r, read)
	if !r.fs.ServeLastKnown || errkind.Of(err) != errkind.Unavailable {
		return err
	}
	lastKnown, err := r.fs.tree.Ring.GetLastKnown(r)
	snapshot, err := r.fs.tree.OpenResolved(lastKnown.Index, err)
	if err != nil {
		return err
	}
	return read(snapshot)
}
