package openfile

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// oracle checks the promises of docs/posix.md. It sees the system calls, their results, and the versions and conflicts
// that an uninvolved peer reads. It knows nothing of the Table's state.
type oracle struct {
	profile
	t         *testing.T
	observer  *namespace.Namespace
	directory id.Identity
	pageSize  int

	stepIndex int
	trace     []string
	violation string // the first

	writes       []*writeRecord // by writeID
	files        map[id.Identity]*fileRecord
	entries      map[string]*entryRecord
	descriptions map[*description]*descriptionRecord
	knowledge    map[*fakeProcess]*knowledge
	locks        []*lockRecord

	kernelsWithLostSession []*fakeKernel
}

type stepKind uint8

const (
	stepOther stepKind = iota
	stepOpen
	stepChange // write or ftruncate
	stepSync
	stepLock
	stepClose
	stepRelease
	stepPlace // rename or link
	stepTruncateName
	stepUnlink
)

// step is one system call or event.
type step struct {
	kind             stepKind
	kernel           *fakeKernel
	process          *fakeProcess
	description      *description
	name, targetName string
	lock             filelock.Lock
	// inode and size are those of a stepTruncateName.
	inode *fakeInode
	size  int
	err   error
}

type writeRecord struct {
	writer      *fakeProcess
	description *descriptionRecord
	index       int
	// isMapped pages are not attributed to a process by the kernel.
	isMapped, isDirty bool
	// mayBeAppend allows the write to be published at any time and offset.
	mayBeAppend bool
	guards      []*lockRecord

	time time.Time
	step int
	// mappers may count as the author of a mapped write, because the kernel names none: the openers of the descriptions through
	// which its save was written back, and that of the mapped description which acknowledged it.
	mappers []*fakeProcess

	// isUnacknowledged reports that the call which published the write failed with an unknown outcome.
	hasFailed, isSuperseded, isUnacknowledged bool
	publicationStep                           int // zero until then
}

type fileRecord struct {
	node     tree.Node
	versions [][]writeID
	creator  *fakeProcess
	remover  *fakeProcess // of its last name
	// failedPeers have failed to save the file.
	failedPeers []*fakeKernel
}

type entryRecord struct {
	file *fileRecord
	// placers has the process that brought a write to this name by rename or link.
	placers map[writeID]*fakeProcess
}

type descriptionRecord struct {
	*description
	file     *fileRecord
	name     string
	opener   *fakeProcess
	openStep int
	// releaseTime is zero until the release.
	releaseTime time.Time
	// unreadWrites were protected from the opener at the open.
	unreadWrites                       []writeID
	hasReadName, hasWritten, wasMapped bool

	// These describe the changes that are not published yet.
	writers                        []*fakeProcess
	lockedFiles                    []*fileRecord
	hasTruncation, hasMappedWrites bool
	isAbandoned, hasFailed         bool
	// ownLocks are the locks of the writers whose end publishes the changes.
	ownLocks []*lockRecord
	// isReplacing reports a truncation to zero, after which a save publishes only the description's own content.
	isReplacing bool
	// hasLiveWriteback reports a page that was written back before any death, which an opener may have unmapped since.
	hasLiveWriteback bool
	// hasMissedSave reports a save through another inode since the open.
	hasMissedSave bool
	// hasRival reports that another such description has been saved since the open.
	hasRival                        bool
	lastChangeStep                  int
	firstWriteSteps, lastWriteSteps map[*fakeProcess]int

	// readPages must all be of one version, from firstVersion on. That has at most maxSize pages.
	readPages             map[int]writeID
	firstVersion, maxSize int
	// sharesWrites reports that the inode has had a writer with which, as on a local disk, a reader shares its pages.
	sharesWrites bool
}

// knowledge is what a process has read.
type knowledge struct {
	writes map[writeID]bool
	names  map[string]bool
	// lockedWrites were in a file that the process has locked. It may overwrite them in place.
	lockedWrites map[writeID]bool
	// removedNames were emptied by the process or on its behalf, so that its next open is its first of a new file
	// that its own user has saved last.
	removedNames map[string]bool
	// displacedWrites were protected from the process when it removed them from a name.
	displacedWrites map[string][]writeID
}

type lockRecord struct {
	holder      *fakeProcess
	description *descriptionRecord
	lock        filelock.Lock
	isLost      bool
}

func newOracle(t *testing.T, profile profile, observer *namespace.Namespace, directory id.Identity, pageSize int) *oracle {
	return &oracle{
		profile: profile, t: t, observer: observer, directory: directory, pageSize: pageSize, writes: []*writeRecord{nil},
		files: map[id.Identity]*fileRecord{}, entries: map[string]*entryRecord{},
		descriptions: map[*description]*descriptionRecord{}, knowledge: map[*fakeProcess]*knowledge{},
	}
}

func (o *oracle) reportViolation(kind, format string, arguments ...any) {
	o.violation = cmp.Or(o.violation, kind+": "+fmt.Sprintf(format, arguments...))
}

func (o *oracle) extendTrace(format string, arguments ...any) {
	if o.violation == "" {
		o.trace[len(o.trace)-1] += fmt.Sprintf(format, arguments...)
	}
}

// runStep runs s, and checks its effects.
func (o *oracle) runStep(s *step, text string, run func() error) error {
	if o.stepIndex++; o.violation == "" {
		o.trace = append(o.trace, fmt.Sprint(o.stepIndex, " ", s.kernel.namespace.GetAuthor(superuser).Host))
	}
	if s.process != nil {
		o.extendTrace(" user %d pid %d", s.process.credentials.UID, s.process.id)
		if s.process.parent != nil {
			o.extendTrace(" (child of %d)", s.process.parent.id)
		}
	}
	if d := s.description; d != nil {
		o.extendTrace(" %s#%d", o.descriptions[d].name, d.id)
	}
	o.extendTrace(" %s", text)
	s.kernel.mu.Lock()
	s.err = run()
	s.kernel.mu.Unlock()
	if s.err != nil {
		o.extendTrace(": %.110v", s.err)
	}
	time.Sleep(time.Millisecond)
	synctest.Wait()
	o.checkStep(s)
	return s.err
}

func (o *oracle) checkStep(s *step) {
	d := o.descriptions[s.description]
	switch kind := errkind.Of(s.err); {
	case kind == errkind.None, kind == errkind.NotFound, kind == errkind.Exists, kind == errkind.AccessDenied, kind == errkind.WouldBlock:
	case kind == errkind.Stale && d != nil && !d.intent.Writes: // A read or a lock fails rather than mix two versions.
	case o.forbidsRefusals && !o.hasOutdatedMapping():
		o.reportViolation("refusal", "%v", s.err)
	case !o.hasFaults && kind != errkind.Stale && !strings.Contains(s.err.Error(), "its save failed"):
		o.reportViolation("unexpected error", "%v", s.err)
	}
	if s.kind == stepClose && s.process.isKilled && !errors.Is(s.err, errDisconnected) {
		o.recordDeath(s.process, d)
	}
	if s.kind == stepTruncateName && s.err == nil {
		d = o.addDescription(s.process, &description{kernel: s.kernel, inode: s.inode, intent: Intent{Writes: true}}, s.name)
		s.description = d.description
		o.recordTruncation(s.process, d, s.size, true)
	}
	o.followAdoptions()
	o.observeTree(s)
	o.recordUncommittedRemovals(s)
	o.checkCreates(s, d)
	if s.err == nil && (s.kind == stepSync || (s.kind == stepClose && !s.process.isKilled) || (s.lock.Type == filelock.Unlock && o.holdsLock(s, d))) {
		if o.checkAcknowledgement(s.process, d); s.kind == stepLock {
			o.checkGuardedWrites(s.process, d, s.lock)
		}
	}
	if d != nil && s.err != nil && (s.kind == stepSync || s.kind == stepClose) && o.hasUnsavedWrites(d) && !d.isAbandoned && (d.hasMappedWrites || slices.Contains(d.writers, s.process)) {
		d.hasFailed, d.file.failedPeers = true, append(d.file.failedPeers, d.kernel)
	}
	o.updateLocks(s, d)
	o.checkAppendDelays()
	if s.kind == stepRelease || (s.kind == stepTruncateName && d != nil) {
		d.releaseTime = time.Now()
		delete(o.descriptions, d.description)
	}
}

func (p *fakeProcess) isOrDescendsFrom(ancestor *fakeProcess) bool {
	return p != nil && (p == ancestor || p.parent.isOrDescendsFrom(ancestor))
}

func (p *fakeProcess) hasKilledAncestor() bool {
	return p.parent != nil && (p.parent.isKilled || p.parent.hasKilledAncestor())
}

func (p *fakeProcess) isSameUser(other *fakeProcess) bool {
	return other != nil && p.kernel == other.kernel && p.credentials.UID == other.credentials.UID
}

func isSceneName(name string) bool { return strings.HasSuffix(name, ".blend") }

// isSomeoneElse reports whether a change of name by other makes a save of p stale.
func (p *fakeProcess) isSomeoneElse(other *fakeProcess, name string) bool {
	return !p.isSameUser(other) || (isSceneName(name) && !other.isOrDescendsFrom(p))
}

func (f *fileRecord) getPages() []writeID {
	if f == nil {
		return nil
	}
	return f.versions[len(f.versions)-1]
}

func (o *oracle) getKnowledge(p *fakeProcess) *knowledge {
	if o.knowledge[p] == nil {
		o.knowledge[p] = &knowledge{writes: map[writeID]bool{0: true}, names: map[string]bool{}, lockedWrites: map[writeID]bool{}, removedNames: map[string]bool{}, displacedWrites: map[string][]writeID{}}
	}
	return o.knowledge[p]
}

func (k *knowledge) addWrites(writes []writeID) {
	for _, write := range writes {
		k.writes[write] = true
	}
}

// findUnreadWrites returns what someone else has put under name since p read it, and p has not read.
func (o *oracle) findUnreadWrites(p *fakeProcess, name string) (unread []writeID) {
	known, entry := o.getKnowledge(p), o.entries[name]
	if entry == nil || !known.names[name] {
		return nil
	}
	for _, write := range entry.file.getPages() {
		if !known.writes[write] && !o.writes[write].isClaimedFor(p, name) && p.isSomeoneElse(cmp.Or(entry.placers[write], o.writes[write].description.opener), name) {
			unread = append(unread, write)
		}
	}
	return unread
}

func (o *oracle) getFile(identity id.Identity) *fileRecord {
	if o.files[identity] == nil {
		o.files[identity] = &fileRecord{versions: [][]writeID{nil}}
	}
	return o.files[identity]
}

func (o *oracle) addDescription(opener *fakeProcess, opened *description, name string) *descriptionRecord {
	d := &descriptionRecord{
		description: opened, file: o.getFile(opened.inode.file.GetIdentity()), name: name, opener: opener, openStep: o.stepIndex,
		unreadWrites: o.findUnreadWrites(opener, name), hasReadName: o.getKnowledge(opener).names[name],
		firstWriteSteps: map[*fakeProcess]int{}, lastWriteSteps: map[*fakeProcess]int{},
	}
	d.resetReads()
	for _, other := range o.descriptions {
		if other.inode == d.inode {
			d.sharesWrites = d.sharesWrites || other.intent.Writes || other.sharesWrites
			other.sharesWrites = other.sharesWrites || (d.intent.Writes && !d.intent.Truncates)
		}
	}
	o.descriptions[opened] = d
	return d
}

func (d *descriptionRecord) resetReads() {
	d.readPages, d.firstVersion, d.maxSize = map[int]writeID{}, len(d.file.versions)-1, endOfFile
}

func (o *oracle) isOwnVersion(p *fakeProcess, file *fileRecord) bool {
	return !file.node.Exists() || p.kernel.namespace.GetAuthor(p.credentials) == tree.Author{User: file.node.Root.Author, Host: file.node.Root.Host}
}

func (o *oracle) recordOpen(opener *fakeProcess, opened *description, name string) {
	d, known := o.addDescription(opener, opened, name), o.getKnowledge(opener)
	o.extendTrace(" = #%d on inode %d", d.id, d.inode.file.ID&^fileIDBit)
	if d.intent.IsNew {
		d.file.creator = opener
	}
	switch {
	case d.intent.Truncates:
		o.recordTruncation(opener, d, 0, false)
	case d.intent.Reads && d.intent.Writes && len(d.file.getPages()) == 0 && !isSceneName(name):
		delete(known.names, name) // This is how a renderer claims a frame.
	case d.intent.Reads && !d.intent.IsNew && (!known.names[name] || (known.removedNames[name] && o.isOwnVersion(opener, d.file))):
		known.names[name], known.removedNames[name] = true, false
		known.addWrites(d.file.getPages())
	}
}

// supersedeWrites exempts the unpublished writes that a change by p through d has overwritten, as on a local disk.
func (o *oracle) supersedeWrites(p *fakeProcess, d *descriptionRecord, isOverwritten func(*writeRecord) bool) {
	for _, earlier := range o.writes[1:] {
		isOwn := earlier.description.file == d.file && p.isSameUser(earlier.writer)
		isShared := earlier.description.inode == d.inode && (earlier.isDirty || earlier.publicationStep != 0 || earlier.description == d)
		if (isOwn || isShared) && isOverwritten(earlier) {
			earlier.isSuperseded = true
		}
	}
}

func (o *oracle) recordChange(p *fakeProcess, d *descriptionRecord) {
	d.writers, d.isAbandoned, d.lastChangeStep = appendMissing(d.writers, p), false, o.stepIndex
	for _, held := range o.locks {
		if held.holder == p && (held.lock.Type == filelock.Exclusive || held.description.file == d.file) {
			d.ownLocks = appendMissing(d.ownLocks, held)
		}
	}
	d.firstWriteSteps[p], d.lastWriteSteps[p] = cmp.Or(d.firstWriteSteps[p], o.stepIndex), o.stepIndex
	d.lockedFiles = appendMissing(d.lockedFiles, o.findOtherLockedFiles(p, d.file)...)
}

func (o *oracle) recordWrite(p *fakeProcess, through *description, index int, isMapped bool) writeID {
	d, write := o.descriptions[through], writeID(len(o.writes))
	o.extendTrace(" w%d at %d", write, index)
	if !d.intent.Appends {
		shown := o.writes[d.inode.pages[index]] // An append may be at another index than its writer expected.
		o.supersedeWrites(p, d, func(earlier *writeRecord) bool { return earlier.index == index || earlier == shown })
	}
	d.file.failedPeers, d.hasWritten, d.wasMapped = nil, true, d.wasMapped || isMapped
	isLog := strings.HasSuffix(d.name, ".log")
	record := &writeRecord{time: time.Now(), step: o.stepIndex, writer: p, description: d, index: index, isMapped: isMapped, isDirty: isMapped, mayBeAppend: d.intent.Appends || (isLog && (!d.intent.Reads || d.intent.Truncates))}
	if !isMapped && (!record.mayBeAppend || !isLog) {
		record.guards = slices.DeleteFunc(slices.Clone(o.locks), func(held *lockRecord) bool {
			// The parent of an orphan cannot be found.
			return held.holder != p && (!held.lock.IsFlock || p.hasKilledAncestor() || !p.isOrDescendsFrom(held.holder))
		})
	}
	if o.writes, o.getKnowledge(p).writes[write] = append(o.writes, record), true; !isMapped {
		o.recordChange(p, d)
	}
	return write
}

func (o *oracle) recordWriteback(write writeID, through *description) {
	record, d := o.writes[write], o.descriptions[through]
	o.extendTrace(" (writeback of w%d through #%d)", write, d.id)
	for _, held := range o.locks {
		if o.mayMap(held.holder, d) && (held.lock.Type == filelock.Exclusive || held.description.file == d.file) {
			d.ownLocks = appendMissing(d.ownLocks, held)
		}
	}
	for _, other := range o.descriptions {
		other.hasLiveWriteback = other.hasLiveWriteback || (other.inode == d.inode && !d.opener.isKilled)
	}
	// The peer learns of the write only now.
	o.supersedeWrites(record.writer, d, func(earlier *writeRecord) bool {
		return earlier.index == record.index && earlier.description.inode != d.inode
	})
	record.description, record.isDirty, d.hasMappedWrites = d, false, true
	d.lockedFiles = appendMissing(d.lockedFiles, o.findOtherLockedFiles(d.opener, d.file)...)
}

// recordTruncation counts p as a writer only if isWrite, which an open with O_TRUNC is not.
func (o *oracle) recordTruncation(p *fakeProcess, d *descriptionRecord, size int, isWrite bool) {
	o.supersedeWrites(p, d, func(earlier *writeRecord) bool { return earlier.index >= size || earlier.mayBeAppend })
	d.file.failedPeers = nil // This is another attempt, which may leave the file empty on purpose.
	if isWrite && size == 0 && strings.HasSuffix(d.name, ".log") && !d.hasReadName {
		d.openStep = o.stepIndex // This restarts the log, as a truncating open does.
	}
	if d.hasTruncation, d.isReplacing = true, d.isReplacing || size == 0; isWrite {
		o.recordChange(p, d)
	}
}

// recordDeath notes that a killed process has closed d.
func (o *oracle) recordDeath(killed *fakeProcess, d *descriptionRecord) {
	isWriter := slices.Contains(d.writers, killed) || (killed == d.opener && (d.hasMappedWrites || len(d.writers) == 0))
	for _, other := range o.descriptions {
		isIdle := d.hasMappedWrites && len(d.lockedFiles) == 0 && !d.hasLiveWriteback && !other.wasMapped
		if other.inode == d.inode && other.opener != killed && other != d && other.intent.Writes && !isIdle && o.sharesChanges(other.opener, other, d) {
			return
		}
	}
	// A process that wrote while the killed one was a writer too has not left the file to it.
	if firstStep, hasWritten := d.firstWriteSteps[killed]; hasWritten {
		for live, lastStep := range d.lastWriteSteps {
			if !live.isOrDescendsFrom(killed) && !live.isKilled && lastStep > firstStep {
				return
			}
		}
	}
	d.isAbandoned = d.isAbandoned || (isWriter && (d.hasTruncation || o.hasUnsavedWrites(d)))
}

// hasOutdatedMapping reports an unpublished mapped write to an inode that has missed a save. Its page would undo that save.
func (o *oracle) hasOutdatedMapping() bool {
	return slices.ContainsFunc(o.writes[1:], func(write *writeRecord) bool {
		return write.isMapped && write.publicationStep == 0 && write.description.hasMissedSave
	})
}

func (o *oracle) hasUnsavedWrites(d *descriptionRecord) bool {
	return slices.ContainsFunc(o.writes[1:], func(write *writeRecord) bool {
		return write.description == d && write.publicationStep == 0 && !write.mayBeAppend && !write.isSuperseded && !write.isDirty
	})
}

func (o *oracle) recordStop(k *fakeKernel) {
	for _, d := range o.descriptions {
		d.hasFailed = d.hasFailed || d.kernel == k
	}
}

func (o *oracle) recordSessionLoss(k *fakeKernel) {
	o.kernelsWithLostSession = appendMissing(o.kernelsWithLostSession, k)
	for _, held := range o.locks {
		held.isLost = held.isLost || held.holder.kernel == k
	}
}

func (o *oracle) findOtherLockedFiles(p *fakeProcess, excluded *fileRecord) (files []*fileRecord) {
	for _, held := range o.locks {
		if held.holder == p && !held.lock.IsFlock && held.description.file != excluded {
			files = append(files, held.description.file)
		}
	}
	return files
}

// holdsLock reports whether s is an unlock of a lock that has not ended at a close of the file.
func (o *oracle) holdsLock(s *step, d *descriptionRecord) bool {
	return s.kind == stepLock && slices.ContainsFunc(o.locks, func(held *lockRecord) bool { return held.holder == s.process && held.description == d })
}

func (o *oracle) updateLocks(s *step, d *descriptionRecord) {
	o.locks = slices.DeleteFunc(o.locks, func(held *lockRecord) bool {
		isOwn := held.description == d
		if !held.lock.IsFlock && s.kind != stepRelease {
			isOwn = d != nil && held.holder == s.process && held.description.file == d.file
		}
		switch {
		case s.kind == stepClose && held.description.isOrphaned:
			return !slices.Contains(held.holder.descriptors, held.description.description)
		case s.kind == stepClose:
			return isOwn && !held.lock.IsFlock
		case s.kind == stepLock && s.lock.IsFlock == held.lock.IsFlock && s.lock.Start == held.lock.Start:
			return isOwn && !held.isLost && (s.err == nil || s.lock.Type == filelock.Unlock)
		}
		return isOwn && s.kind == stepRelease
	})
	if s.kind != stepLock || s.err != nil || s.lock.Type == filelock.Unlock {
		return
	}
	o.locks = append(o.locks, &lockRecord{holder: s.process, description: d, lock: s.lock})
	for _, write := range d.file.getPages() {
		o.getKnowledge(s.process).lockedWrites[write] = true
	}
	for _, other := range o.descriptions {
		// A process that takes locks expects its pages to move.
		if other.inode == d.inode && (s.process.isOrDescendsFrom(other.opener) || slices.ContainsFunc(o.locks, func(held *lockRecord) bool { return held.description == other })) {
			firstVersion := other.firstVersion
			if other.resetReads(); d.file.remover != nil {
				other.firstVersion = firstVersion // No version is current.
			}
		}
	}
}

func (o *oracle) recordRead(p *fakeProcess, through *description, index int, write writeID) {
	d := o.descriptions[through]
	o.extendTrace(" w%d", write)
	if write == tornPage {
		o.reportViolation("torn page", "page %d has the bytes of several writes", index)
		return
	}
	o.getKnowledge(p).writes[write] = true
	for _, held := range o.locks {
		if other := held.description; other.inode == d.inode && p.isSameUser(other.opener) { // The reader may be a child of the locker.
			o.getKnowledge(other.opener).writes[write] = true
		}
	}
	if record := o.writes[write]; write != 0 && record.description.inode == d.inode && (d.sharesWrites || d.intent.Writes) {
		return
	}
	if previous, isRead := d.readPages[index]; isRead && previous != write && write != 0 && previous != 0 {
		o.reportViolation("mixed read", "page %d was w%d and is w%d", index, previous, write)
	}
	if write != 0 || (!d.sharesWrites && !d.intent.Writes) {
		d.readPages[index] = write
	}
}

func (o *oracle) recordEndOfFile(through *description, size int) {
	// A descriptor may move on to a version that extends its own, so only the first end counts.
	if d := o.descriptions[through]; !d.sharesWrites && !d.intent.Writes && d.maxSize == endOfFile {
		d.maxSize = size
	}
}

// checkReads requires that one version has every page that was read through d, and is no older than its open or lock.
func (o *oracle) checkReads(d *descriptionRecord) {
	versions := d.file.versions[d.firstVersion:]
	if !slices.ContainsFunc(versions, func(pages []writeID) bool { return len(pages) <= d.maxSize }) {
		o.reportViolation("outdated read", "#%d ended at page %d, and the versions are %v", d.id, d.maxSize, versions)
	}
	if !slices.ContainsFunc(versions, func(pages []writeID) bool {
		for index, write := range d.readPages {
			if index >= len(pages) || pages[index] != write {
				return false
			}
		}
		return true
	}) {
		o.reportViolation("mixed read", "#%d has read %v, and the versions are %v", d.id, d.readPages, versions)
	}
}

func (o *oracle) loadPages(node tree.Node) []writeID {
	data := make([]byte, node.Root.Content.Size)
	_, err := o.observer.Tree.Versions.ReadAt(o.t.Context(), node.Root.Content, data, 0)
	assert.NoError(o.t, err)
	return decodePages(data, o.pageSize)
}

// observeTree checks the versions and names that s has committed.
func (o *oracle) observeTree(s *step) {
	var children []tree.Child
	ctx := o.t.Context()
	snapshot, err := o.observer.Tree.Pin(ctx)
	if err == nil {
		var directory tree.Node
		if directory, err = snapshot.Load(ctx, o.directory); err == nil {
			children, err = snapshot.List(ctx, directory, "", 1000)
		}
	}
	assert.NoError(o.t, err)
	current := map[string]*fileRecord{}
	for _, child := range children {
		current[child.Name] = o.getFile(child.Identity)
		o.observeVersions(s, current[child.Name], child.Node)
	}
	replacedNames := map[string]bool{}
	for _, name := range slices.Sorted(maps.Keys(o.entries)) {
		if previous := o.entries[name].file; previous != current[name] {
			replacedNames[name] = true
			o.getKnowledge(s.process).displacedWrites[name] = o.findUnreadWrites(s.process, name)
			for p, known := range o.knowledge {
				known.removedNames[name] = known.removedNames[name] || (current[name] == nil && !p.isSomeoneElse(s.process, name))
			}
			if delete(o.entries, name); !slices.Contains(slices.Collect(maps.Values(current)), previous) {
				previous.remover = s.process
			}
		}
	}
	for name, file := range current {
		if o.entries[name] == nil {
			o.entries[name] = &entryRecord{file: file, placers: map[writeID]*fakeProcess{}}
			placer := file.creator
			if s.kind == stepPlace && s.targetName == name {
				placer = s.process
				for _, write := range file.getPages() {
					o.entries[name].placers[write] = placer
				}
			}
			o.checkDisplacedWrites(placer, name, file.getPages())
			if len(file.versions) == 1 && slices.Contains(file.failedPeers, s.kernel) && replacedNames[name] {
				o.reportViolation("failed save renamed", "%s was replaced by a file that is empty because its save failed", name)
			}
		}
	}
	if d := o.descriptions[s.description]; d != nil {
		o.checkReads(d)
	}
}

func (o *oracle) observeVersions(s *step, file *fileRecord, node tree.Node) {
	if file.node.Exists() && node.Root.Sequence == file.node.Root.Sequence {
		return
	}
	if parent := (tree.Node{}); node.Root.Sequence > 1 {
		var err error
		parent.Root, err = o.observer.Tree.Versions.LoadRoot(o.t.Context(), node.Root.Parent)
		if assert.NoError(o.t, err) {
			o.observeVersions(s, file, parent)
		}
	}
	if file.node = node; node.Root.ContentSequence == node.Root.Sequence && (node.Root.Sequence > 1 || node.Root.Content.Size > 0) {
		pages := o.loadPages(node)
		o.extendTrace(" => %v", pages)
		o.checkVersion(s, file, pages)
		file.versions = append(file.versions, pages)
	}
}

// checkDisplacedWrites requires that what p has removed unread from name is listed, now that p has put saved there.
func (o *oracle) checkDisplacedWrites(p *fakeProcess, name string, saved []writeID) {
	known := o.getKnowledge(p)
	for _, write := range known.displacedWrites[name] {
		if !known.writes[write] && !slices.Contains(saved, write) && !o.loadListedWrites()[write] {
			o.reportViolation("silent overwrite", "pid %d has not read w%d of %s", p.id, write, name)
		}
	}
	delete(known.displacedWrites, name)
}

// sharesChanges reports whether p, through own, takes part in the changes of d although it may not have written them.
func (o *oracle) sharesChanges(p *fakeProcess, own, d *descriptionRecord) bool {
	lockedFiles := slices.Concat(own.lockedFiles, o.findOtherLockedFiles(p, d.file), o.findOtherLockedFiles(own.opener, d.file))
	return own.inode == d.inode && ((d.hasMappedWrites && (own.isReadWrite() || o.mayMap(p, d))) ||
		slices.ContainsFunc(lockedFiles, func(file *fileRecord) bool { return slices.Contains(d.lockedFiles, file) }))
}

func (d *description) isReadWrite() bool { return d.intent.Reads && d.intent.Writes }

// mayMap reports whether p or an ancestor has opened the inode of d so that it can write to a mapping.
func (o *oracle) mayMap(p *fakeProcess, d *descriptionRecord) bool {
	for _, other := range o.descriptions {
		if other.inode == d.inode && other.isReadWrite() && p.isOrDescendsFrom(other.opener) {
			return true
		}
	}
	return false
}

// isAcknowledgedBy reports whether s may publish the changes of d.
func (o *oracle) isAcknowledgedBy(d *descriptionRecord, s *step) bool {
	own, p := o.descriptions[s.description], s.process
	if d.kernel != s.kernel || d.isAbandoned || d.hasFailed {
		return false
	}
	if s.kind == stepPlace {
		return errkind.Of(s.err) != errkind.AccessDenied && errkind.Of(s.err) != errkind.Exists && (p.isOrDescendsFrom(d.opener) || slices.ContainsFunc(d.writers, p.isOrDescendsFrom) || (d.hasMappedWrites && o.mayMap(p, d)))
	}
	if own != nil && slices.ContainsFunc(d.ownLocks, func(held *lockRecord) bool { return o.mayEndLock(s, held) }) {
		return true
	}
	if own == nil || own.file != d.file {
		return false
	}
	switch s.kind {
	case stepOpen:
		return own == d && strings.HasSuffix(d.name, ".log")
	case stepChange: // A logger's changes are live.
		return own == d && o.isLogger(p, d)
	case stepClose:
		// /proc does not tell a duplicate from another description of the file that has the same flags.
		hasSibling := slices.ContainsFunc(p.descriptors, func(other *description) bool {
			return other != d.description && other.intent.Writes && other.inode.file.GetIdentity() == d.inode.file.GetIdentity()
		})
		isLastOfOpener := own == d && p == d.opener && len(d.writers) == 0 && (hasSibling || !slices.Contains(p.descriptors, d.description))
		return !p.isKilled && (isLastOfOpener || slices.Contains(d.writers, p) || o.sharesChanges(p, own, d))
	case stepSync, stepLock, stepRelease, stepTruncateName:
		return own == d || slices.Contains(d.writers, p) || o.sharesChanges(cmp.Or(p, own.opener), own, d)
	}
	return false
}

// isLogger reports whether d is of a log, or is write-only and has appended, while p has no exclusive lock.
func (o *oracle) isLogger(p *fakeProcess, d *descriptionRecord) bool {
	if strings.HasSuffix(d.name, ".log") {
		return d.intent.Appends || d.intent.Truncates || !d.intent.Reads
	}
	return d.intent.Appends && !d.intent.Reads &&
		slices.ContainsFunc(o.writes[1:], func(write *writeRecord) bool { return write.description == d && write.publicationStep != 0 }) &&
		!slices.ContainsFunc(o.locks, func(held *lockRecord) bool { return held.holder == p && held.lock.Type == filelock.Exclusive })
}

// mayEndLock reports whether s can release or weaken held, or a later lock of its holder on that file.
func (o *oracle) mayEndLock(s *step, held *lockRecord) bool {
	own := o.descriptions[s.description]
	return slices.ContainsFunc(o.locks, func(current *lockRecord) bool {
		if current.holder != held.holder || current.description.file != own.file || own.file != held.description.file {
			return false
		}
		return (s.kind == stepRelease && own == current.description) || ((s.kind == stepLock || s.kind == stepClose) && s.process == held.holder && !s.process.isKilled)
	})
}

// checkGuardedWrites requires that the writes of p under its exclusive lock on the file of d are published, in any file.
func (o *oracle) checkGuardedWrites(p *fakeProcess, d *descriptionRecord, unlocked filelock.Lock) {
	for write, record := range o.writes {
		if write != 0 && record.writer == p && record.needsAccounting() && !record.description.isAbandoned && !o.hasFaults &&
			slices.ContainsFunc(record.guards, func(held *lockRecord) bool {
				return held.holder == p && held.description == d && held.lock.Type == filelock.Exclusive && slices.Contains(o.locks, held) &&
					held.lock.IsFlock == unlocked.IsFlock && held.lock.Start == unlocked.Start
			}) && !o.loadListedWrites()[writeID(write)] {
			o.reportViolation("lost write", "the lock that guards w%d has ended, and it is not published", write)
		}
	}
}

// checkVersion checks pages, which s has made the next version of file.
func (o *oracle) checkVersion(s *step, file *fileRecord, pages []writeID) {
	previous := file.getPages()
	var savers, truncatingWriters []*descriptionRecord
	for _, d := range o.descriptions {
		if d.file == file && (len(d.writers) > 0 || d.hasTruncation || d.hasMappedWrites) && o.isAcknowledgedBy(d, s) {
			savers = append(savers, d)
		}
	}
	for index, write := range pages {
		if write == tornPage || (write != 0 && slices.Index(pages, write) != index) {
			o.reportViolation("duplicated or torn page", "page %d of %v", index, pages)
			return
		}
		if write == 0 {
			continue
		}
		record := o.writes[write]
		d := record.description
		if d.intent.Truncates && !record.mayBeAppend && !d.intent.Reads {
			truncatingWriters = appendMissing(truncatingWriters, d)
		}
		if !slices.Contains(previous, write) {
			o.checkPublishedWrite(write, index, savers)
			for _, other := range o.descriptions {
				if record.isMapped && other.inode == d.inode && (other.hasMappedWrites || (other.wasMapped && other.description == s.description)) {
					record.mappers = append(record.mappers, other.opener)
				}
			}
			record.isUnacknowledged = errkind.Of(s.err) == errkind.OutcomeUnknown
		}
	}
	if len(truncatingWriters) > 1 {
		o.reportViolation("torn save", "%v mixes the truncating saves #%d and #%d", pages, truncatingWriters[0].id, truncatingWriters[1].id)
	}
	for _, write := range previous {
		if write == 0 || slices.Contains(pages, write) {
			continue
		}
		if len(savers) == 0 {
			o.reportViolation("publication by a non-writer", "w%d was removed", write)
		} else if !slices.ContainsFunc(savers, func(d *descriptionRecord) bool { return o.mayOverwrite(d, write) }) && !o.loadListedWrites()[write] {
			o.reportViolation("silent overwrite", "the writer of #%d has not read w%d", savers[0].id, write)
		} else if record := o.writes[write]; !record.isSuperseded && !record.isUnacknowledged && !slices.ContainsFunc(savers, func(d *descriptionRecord) bool {
			// Of two saves of the whole file, the one that is acknowledged last wins.
			isLastOfTwo := d.isReplacing && (record.description.isReplacing || d.hasRival) && (d.hasWritten || max(d.lastChangeStep, d.openStep) > record.step)
			mayHaveOverwritten := record.mayBeAppend && d.lastChangeStep > record.step // The offset of an append is not known.
			return isLastOfTwo || mayHaveOverwritten || !d.opener.isSameUser(record.writer) || record.isMapped || d.hasMappedWrites
		}) {
			o.reportViolation("undone write", "an older change through #%d has removed w%d", savers[0].id, write)
		}
	}
	for _, d := range o.descriptions {
		if own := o.descriptions[s.description]; d.file == file && (own == nil || own.inode != d.inode || d.hasRival) {
			d.hasMissedSave = true
		}
		d.hasRival = d.hasRival || (d.file == file && slices.ContainsFunc(savers, func(saver *descriptionRecord) bool { return saver != d && saver.isReplacing }))
	}
	for _, reader := range o.descriptions {
		if (reader.sharesWrites || reader.intent.Writes) && slices.ContainsFunc(savers, func(d *descriptionRecord) bool { return d.inode == reader.inode }) {
			maps.DeleteFunc(reader.readPages, func(_ int, write writeID) bool {
				return slices.Contains(previous, write) && !slices.Contains(pages, write)
			})
		}
	}
	// The save of a scene counts as a read.
	if len(savers) == 1 && isSceneName(savers[0].name) && savers[0].intent.Truncates {
		known := o.getKnowledge(savers[0].opener)
		known.names[savers[0].name] = true
		known.addWrites(pages)
	}
}

func (o *oracle) checkPublishedWrite(write writeID, index int, savers []*descriptionRecord) {
	record := o.writes[write]
	d := record.description
	switch {
	case record.publicationStep != 0:
		if !slices.ContainsFunc(savers, func(saver *descriptionRecord) bool {
			return saver.opener.isSameUser(d.opener) || o.getKnowledge(saver.opener).writes[write]
		}) {
			o.reportViolation("restored write", "w%d was published again", write)
		}
		return
	case record.hasFailed:
		o.reportViolation("publication of a failed write", "w%d", write)
	case slices.ContainsFunc(record.guards, func(guard *lockRecord) bool { return guard.isLost }):
		o.reportViolation("publication after a lost lock", "w%d", write)
	case record.mayBeAppend:
	case d.isAbandoned:
		o.reportViolation("publication for a killed writer", "w%d", write)
	case !slices.Contains(savers, d):
		o.reportViolation("publication by a non-writer", "w%d of #%d", write, d.id)
	case index != record.index:
		o.reportViolation("misplaced write", "w%d is at %d", write, index)
	}
	record.publicationStep = o.stepIndex
}

// mayOverwrite reports whether a save through d may remove write without listing it.
func (o *oracle) mayOverwrite(d *descriptionRecord, write writeID) bool {
	record := o.writes[write]
	if slices.ContainsFunc(append(d.writers, d.opener), func(p *fakeProcess) bool {
		return o.getKnowledge(p).writes[write] || (o.getKnowledge(p).lockedWrites[write] && (!d.isReplacing || d.intent.IsNew))
	}) || record.description == d || record.isClaimedFor(d.opener, d.name) {
		return true
	}
	if record.publicationStep > d.openStep && (d.hasReadName || !d.intent.Truncates) {
		return !d.opener.isSomeoneElse(record.description.opener, d.name)
	}
	return !slices.Contains(d.unreadWrites, write)
}

func (r *writeRecord) isClaimedFor(p *fakeProcess, name string) bool {
	return slices.ContainsFunc(r.mappers, func(mapper *fakeProcess) bool { return !p.isSomeoneElse(mapper, name) })
}

// needsAccounting is false for a write that a local disk would not have kept either.
func (r *writeRecord) needsAccounting() bool {
	return r.publicationStep == 0 && !r.hasFailed && !r.isSuperseded && !r.description.opener.isSameUser(r.description.file.remover)
}

// checkAcknowledgement requires that the writes of p through d are published.
func (o *oracle) checkAcknowledgement(p *fakeProcess, d *descriptionRecord) {
	for write, record := range o.writes {
		if write == 0 || record.writer != p || !record.needsAccounting() {
			continue
		}
		if record.description == d || (record.isMapped && record.step > d.openStep && d.isReadWrite() && record.description.inode == d.inode) {
			o.reportViolation("lost write", "w%d is acknowledged and not published", write)
		}
	}
}

// checkAppendDelays requires that appends are live, unless their descriptor has also truncated the file.
func (o *oracle) checkAppendDelays() {
	for write, record := range o.writes {
		if write != 0 && !o.hasFaults && record.description.intent.Appends && !record.description.hasTruncation && record.needsAccounting() &&
			record.description.file.remover == nil && time.Since(record.time) > 2*time.Second {
			o.reportViolation("delayed append", "w%d is not published", write)
		}
	}
}

// isDescribedBy reports whether conflict, which has no content, can be that of the save of record: its author, path and size
// fit, and the write was unsaved in an open description at its time.
func (o *oracle) isDescribedBy(record *writeRecord, conflict namespace.Conflict) bool {
	d := record.description
	author, isOpen := d.kernel.namespace.GetAuthor(record.writer.credentials), d.releaseTime.IsZero() || !d.releaseTime.Before(conflict.Time)
	return record.publicationStep == 0 && !record.time.After(conflict.Time) && isOpen && conflict.Path == "/work/"+d.name &&
		author.Host == conflict.Author.Host && (author.User == conflict.Author.User || record.isMapped) &&
		(record.mayBeAppend || int64(record.index*o.pageSize) < conflict.Size)
}

func (o *oracle) loadListedWrites() map[writeID]bool {
	conflicts, err := o.observer.ListConflicts(o.t.Context(), superuser)
	assert.NoError(o.t, err)
	listed := map[writeID]bool{}
	for _, conflict := range conflicts {
		if conflict.Version.IsZero() && o.hasFaults { // The cluster had no space for the content.
			for write, record := range o.writes {
				if write != 0 && o.isDescribedBy(record, conflict) {
					listed[writeID(write)] = true
				}
			}
			continue
		}
		root, err := o.observer.Tree.Versions.LoadRoot(o.t.Context(), conflict.Version)
		assert.NoError(o.t, err)
		pages := o.loadPages(tree.Node{Root: root})
		for _, write := range pages {
			listed[write] = true
		}
		if o.forbidsRefusals && !o.hasOutdatedMapping() {
			o.reportViolation("conflict", "%s %v is listed as %s", conflict.Path, pages, conflict.Reason)
		}
	}
	return listed
}

// checkEveryWriteIsAccountedFor runs once every description is released.
func (o *oracle) checkEveryWriteIsAccountedFor() {
	listed := o.loadListedWrites()
	for write, record := range o.writes {
		if write != 0 && record.needsAccounting() && !record.isDirty && !listed[writeID(write)] {
			o.reportViolation("unlisted write", "w%d is neither published nor listed", write)
		}
	}
}
