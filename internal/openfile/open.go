package openfile

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/keeper/journal"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/policy"
	"github.com/pumalo/pumalo/internal/tree"
)

// ErrRepeatOpen asks the kernel to look the name up again and to repeat the open, which it does once for each call. The
// lookup then returns another File.
var ErrRepeatOpen = errors.New("the inode is open at another version")

var errFileBusy = errors.New("the handles of the inode prevent the open")

const (
	// firstReleaseTimeout is how long an open waits for releases if another File would also serve it, and
	// lastReleaseTimeout if none would.
	firstReleaseTimeout = 10 * time.Millisecond
	lastReleaseTimeout  = time.Second
	retryLifetime       = 5 * time.Second
)

// openRetry is an open that has failed with ErrRepeatOpen.
type openRetry struct {
	expiry                    time.Time
	needsOwnFile, hasLookedUp bool
	// reserved is the File that the lookups return with needsOwnFile.
	reserved *File
	record   journal.Record
}

// RecordRepeatedOpen notes that the kernel is about to make its second and last attempt at the thread's open.
func (t *Table) RecordRepeatedOpen(threadID uint32, truncates bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.recordRetryLocked(threadID, truncates)
}

func (t *Table) recordRetryLocked(threadID uint32, needsOwnFile bool) {
	retry := &openRetry{expiry: time.Now().Add(retryLifetime), needsOwnFile: needsOwnFile}
	t.deleteRetryLocked(threadID)
	t.retries[threadID] = retry
	t.Journal.Save(&retry.record, journal.KindOpenRetry, 0, func(c *journal.Codec) { retry.codeRecord(c, &threadID) })
}

func (t *Table) findRetryLocked(threadID uint32) *openRetry {
	retry := t.retries[threadID]
	if retry != nil && time.Now().After(retry.expiry) {
		t.deleteRetryLocked(threadID)
		return nil
	}
	return retry
}

func (r *openRetry) reserveFileLocked(t *Table, group *fileGroup, node tree.Node) *File {
	if !slices.Contains(group.files, r.reserved) {
		r.reserved = t.addFileLocked(group, node)
		r.reserved.isReserved = true
	}
	return r.reserved
}

// opening is one call of Open.
type opening struct {
	*Handle
	threadID uint32
	current  tree.Node
	// retry is set for the second attempt of a call.
	retry *openRetry
	// mayKeepVersion and mustTruncateInPlace are set once no other File can serve the call.
	mayKeepVersion, mustTruncateInPlace bool
}

// Open adds a handle to the File. readCurrent returns the current version of its identity. getName returns the name
// that the file has at any later time.
func (f *File) Open(ctx context.Context, caller Caller, intent Intent, getName func() Name, readCurrent func() (tree.Node, error)) (*Handle, error) {
	t, name := f.table, getName()
	defer t.forgetFollowedSymlinks(caller)
	o := opening{threadID: caller.ThreadID, Handle: &Handle{file: f, intent: intent, credentials: caller.Credentials, getName: getName, directory: name.Directory, openTime: time.Now()}}
	o.openIndex, o.openPath = t.tree.Ring.GetObservedIndex(), name.Path
	if o.opener = t.findProcess(caller, intent.Writes); intent.Writes {
		t.waitForLostLocks(o.opener)
	}
	t.mu.Lock()
	if o.retry = t.findRetryLocked(caller.ThreadID); o.retry != nil {
		delete(t.retries, caller.ThreadID)
		defer t.Journal.Delete(&o.retry.record) // The next process may have to repeat this attempt.
		o.mayKeepVersion = o.retry.hasLookedUp
	}
	o.initialBase = o.opener.bases.get(name)
	t.mu.Unlock()

	err := o.waitForUnsavedFile(ctx, caller)
	if err != nil {
		return nil, err
	}
	if o.current, err = o.readCurrent(ctx, readCurrent); err != nil {
		return nil, err
	}
	if !intent.Writes {
		o.rule = t.Namespace.GetCachedSaveRules().Classify(name.Name)
	} else if err := t.Namespace.Policy.CheckOpen(ctx, caller.Credentials, policy.Entry{Directory: name.Directory, Name: name.Name}, o.current); err != nil {
		return nil, err
	} else if err := o.checkBase(ctx, name); err != nil {
		return nil, t.preferLostLock(ctx, o.opener, err)
	}
	if o.separateDatabaseReaders(ctx) {
		return nil, ErrRepeatOpen
	}
	if err = o.addHandle(ctx, name); errors.Is(err, errFileBusy) {
		err = o.addHandleToBusyFile(ctx, caller, name)
	}
	if err != nil {
		return nil, err
	}
	return o.Handle, nil
}

// FindNameGetter returns the getName of the newest handle that caller or else its closest ancestor has opened, or nil. A call
// that reopens a descriptor, as through /dev/stdout, uses that name.
func (f *File) FindNameGetter(caller Caller) func() Name {
	opener := f.table.findProcess(caller, true)
	f.table.mu.Lock()
	defer f.table.mu.Unlock()
	for ; opener != nil && f.openState != nil; opener = opener.parent {
		for _, handle := range slices.Backward(f.handles) {
			if handle.opener == opener {
				return handle.getName
			}
		}
	}
	return nil
}

// readCurrent lets a reader share a deferred file, and commits that for a writer.
func (o *opening) readCurrent(ctx context.Context, readCommitted func() (tree.Node, error)) (tree.Node, error) {
	f := o.file
	if node := f.table.findDeferredNode(f.GetIdentity()); node.Exists() && !o.intent.Writes {
		return node, nil
	} else if node.Exists() {
		if err := f.commitDeferred(ctx); err != nil {
			return tree.Node{}, err
		}
	}
	return readCommitted()
}

// addHandleToBusyFile handles a File that is open at an older version, or whose handles a truncation would disturb.
func (o *opening) addHandleToBusyFile(ctx context.Context, caller Caller, name Name) error {
	f, t := o.file, o.file.table
	f.group.waitForCommit()
	if o.retry == nil {
		f.waitForReleases(firstReleaseTimeout)
		err := o.addHandle(ctx, name)
		if !errors.Is(err, errFileBusy) {
			return err
		}
		t.RecordRepeatedOpen(o.threadID, o.intent.Truncates)
		return ErrRepeatOpen
	}
	// The call has reached the inode through a bind mount, or reopens a descriptor or a running program through /proc.
	t.mu.Lock()
	inodeNumber := f.inodeNumber
	isRunning := f.hasHandleLocked(func(other *Handle) bool { return other.intent.Executes })
	t.mu.Unlock()
	if !t.System.UsesBindMount(caller.ThreadID, name.Path) &&
		(isRunning || t.System.HoldsDescriptor(caller.ProcessID, inodeNumber, func(Intent, int64) bool { return true })) {
		o.mayKeepVersion = true
	} else {
		f.waitForReleases(lastReleaseTimeout)
	}
	o.mustTruncateInPlace = true
	err := o.addHandle(ctx, name)
	if errors.Is(err, errFileBusy) {
		return errkind.Stale.Errorf("an older version of the file is open through the same bind mount")
	}
	return err
}

// addHandle fails with errFileBusy if the File cannot serve the open while it has its present handles.
func (o *opening) addHandle(ctx context.Context, name Name) error {
	f, t := o.file, o.file.table
	if o.intent.Writes { // Readers need openMu, so a writer waits for a slow commit without it.
		f.group.editMu.Lock()
		f.group.editMu.Unlock() //nolint:staticcheck // The critical section is empty on purpose.
	}
	f.openMu.Lock()
	defer f.openMu.Unlock()
	cache, isOnlyHandle, err := o.attachHandle(ctx)
	if err != nil {
		return err
	}
	state, _ := f.getView()
	if cache == cacheOutdated {
		t.Kernel.ResetPages(f.ID, state.Size)
	}
	o.recordOpen(name, state.Node)
	if o.intent.Writes && (o.intent.Appends || (o.isLog && (!o.intent.Reads || t.Kernel.CanMapDirectHandles()))) {
		t.mu.Lock()
		o.Caching = BypassPages // An append's offset is known only once it is committed.
		t.mu.Unlock()
	}
	if !o.intent.Writes && t.Kernel.CanMapDirectHandles() {
		o.bypassPagesOfGrowingFile()
	}
	// This saves a small file's READ. No page can be locked or hold a local write.
	if data, _ := state.Node.Root.Content.GetInline(); len(data) > 0 && cache != cacheCurrent && isOnlyHandle && !o.intent.Writes && o.Caching == KeepPages {
		t.Kernel.StorePages(f.ID, 0, data)
	}
	return nil
}

// attachHandle returns the state that the kernel's cache had.
func (o *opening) attachHandle(ctx context.Context) (cache cacheState, isOnlyHandle bool, err error) {
	f, t := o.file, o.file.table
	if o.intent.Writes {
		f.group.editMu.Lock()
		defer f.group.editMu.Unlock()
	}
	for isAttached := false; !isAttached; {
		state, err := f.Advance(ctx, o.current)
		if err != nil {
			return cache, false, err
		}
		if err := o.credentials.CheckAccess(state.Node.Root, o.intent.GetAccess()); err != nil {
			return cache, false, err
		}
		t.mu.Lock()
		if f.openState == nil && f.pointer == state.Node.Pointer && (!o.current.Exists() || f.contentSequence >= o.current.Root.ContentSequence) {
			f.startOpenStateLocked(state.Node)
		}
		if f.openState != nil {
			if !o.mayShareLocked() {
				t.mu.Unlock()
				return cache, false, errFileBusy
			}
			cache, isOnlyHandle, isAttached = f.cache, len(f.handles) == 0, true
			f.isIsolated = (f.isIsolated || o.retry != nil && o.retry.reserved == f) && o.isPlainReaderLocked()
			f.handles, f.cache, f.isReserved = append(f.handles, o.Handle), cacheCurrent, false
			o.opener.addHandleLocked(o.Handle)
			o.isDiscarding = f.state.IsUnlinked
			if o.intent.Truncates {
				f.group.moveToEndLocked(f)
			}
		}
		t.mu.Unlock()
	}
	if o.intent.Writes {
		if err := o.beginWriting(ctx); err != nil {
			o.remove()
			t.mu.Lock()
			defer t.mu.Unlock()
			f.cache = max(f.cache, cache)
			return cache, false, err
		}
	}
	return cache, isOnlyHandle, nil
}

func (f *File) startOpenStateLocked(node tree.Node) {
	opened := &openState{state: NewState(node), kernelSize: kernelSize{confirmed: node.Root.Content.Size}}
	opened.state.InodeNumber = f.inodeNumber
	f.openState = opened
	f.pinVersionLocked()
}

func (f *File) pinVersionLocked() {
	opened := f.openState
	opened.unpin = f.table.Namespace.PinOpenVersion(&namespace.OpenVersion{
		GetVersion: func() id.Version {
			f.table.mu.Lock()
			defer f.table.mu.Unlock()
			return opened.state.Node.Pointer.Version
		},
		RestampBlocks: func(ctx context.Context, epoch id.Epoch) error { return opened.restampBlocks(ctx, f.group, epoch) },
	})
}

// mayShareLocked reports whether the open may join the handles of the File.
func (o *opening) mayShareLocked() bool {
	f := o.file
	if len(f.handles) == 0 {
		return true
	} else if f.hasLostWrites {
		return false
	}
	onlyAppends := o.intent.Appends && !o.intent.Reads && !o.intent.Truncates
	if o.current.Exists() && !f.representsLocked(o.current) && !o.mayKeepVersion && !onlyAppends {
		return false
	}
	return !o.intent.Truncates || o.mustTruncateInPlace || !f.hasHandleLocked(o.isDisturbedByTruncation)
}

// isDisturbedByTruncation reports whether other must keep its content. A user's own writers share a truncation as on a
// local disk, unless they are replacing the file themselves.
func (o *opening) isDisturbedByTruncation(other *Handle) bool {
	isRelated := o.opener.isOrDescendsFrom(other.opener)
	return !other.intent.Writes || other.credentials.UID != o.credentials.UID ||
		(o.rule == namespace.RuleScene && !isRelated) || (other.isReplacing() && (!other.intent.Reads || !isRelated))
}

// beginWriting sets the base of a writable handle, and truncates the file. The caller holds editMu.
func (o *opening) beginWriting(ctx context.Context) error {
	// Another user's appends are part of the version that this open sees, so their commit must not make it stale.
	if pending := o.file.appends; pending != nil && !o.isUnchecked && pending.author.credentials.UID != o.credentials.UID {
		if err := o.file.settleAppends(ctx); err != nil {
			return err
		}
	}
	state, _ := o.file.getView()
	o.base, o.logOffset = namespace.GetBase(state.Node), state.Size
	if o.current.Exists() && o.base != namespace.GetBase(o.current) && !o.isUnchecked && !o.joinsConnection(state.Node) {
		// The File is not at the version that was checked.
		if err := o.checkOpenerBase(ctx, o.getNameBase(), state.Node); err != nil {
			return err
		}
	}
	if o.intent.IsNew && o.isReplacing() {
		o.ownVersion = state.Node
	}
	if !o.intent.Truncates || o.intent.IsNew {
		return nil
	}
	if o.mustTruncateInPlace {
		o.file.failReaders(o.opener, (*Handle).onlyReadsLocked)
	}
	o.logOffset = 0
	if err := o.truncateAtOpen(ctx); err != nil || !o.isLog {
		return err
	}
	return o.file.restartLog(ctx, o.Handle)
}
