package mount

import (
	"cmp"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/openfile"
)

// maxDepth bounds walks toward the root. Concurrent renames can briefly leave a cycle among the recorded entries.
const maxDepth = namespace.MaxPathLength / 2

type inodeKind uint8

const (
	currentFile inodeKind = iota // anything but a directory
	currentDirectory
	pastFile
	pastDirectory
	controlDirectory     // .pumalo
	pastTreesDirectory   // .pumalo/at
	versionsDirectory    // .pumalo/versions
	timeLink             // .pumalo/at/90m
	placeholderDirectory // a mount point in a View that the tree lacks
)

// dentry is a name under which the kernel may have cached an inode.
type dentry struct {
	parent *inode
	name   string
}

// inode is the daemon's record of a kernel inode. A current directory has one for its identity, and a file has one
// for each version that is open.
type inode struct {
	nodeID   uint64
	kind     inodeKind
	identity id.Identity
	view     pastView       // of a pastDirectory or timeLink
	past     pastName       // of a pastDirectory or pastFile
	file     *openfile.File // of a currentFile, whose ID is nodeID

	// These are guarded by inodeTable.mu.
	lookupCount uint64
	dentries    []dentry            // the most recently used is last
	children    map[string][]*inode // the inverse of dentries
	entryCache  entryCache
	directoryState
	content contentState

	readahead  readahead
	appends    appendState
	attributes fileAttributes
	// lastAttributes are those that the kernel got last for a currentDirectory.
	lastAttributes atomic.Pointer[fuse.Attr]
	// isPolled is set while the kernel may keep the inode's entry for so long that View.CheckPermissions must cover it.
	isPolled atomic.Bool
}

// inodeTable has every inode that the kernel knows.
type inodeTable struct {
	clock runningClock
	// renameMu is held during a RENAME between directories, as the kernel's own lock for those is.
	renameMu sync.Mutex
	// lastRenameTime is when the last such RENAME ended. renameMu guards it.
	lastRenameTime time.Time

	mu                 sync.Mutex
	lastNodeID         uint64
	byNodeID           map[uint64]*inode
	pastFiles          map[pastFileKey]*inode
	currentDirectories map[id.Identity]*inode
	// pendingReplies is indexed by thread ID.
	pendingReplies map[uint32]pendingReply
	walk           walkState
}

func (t *inodeTable) initialize(root *inode) {
	t.byNodeID = make(map[uint64]*inode)
	t.pastFiles = make(map[pastFileKey]*inode)
	t.currentDirectories = make(map[id.Identity]*inode)
	t.pendingReplies = make(map[uint32]pendingReply)
	t.clock.beforeTick = t.checkPendingReplies
	t.addLocked(root).lookupCount = 1
}

func (t *inodeTable) get(nodeID uint64) *inode {
	t.mu.Lock()
	defer t.mu.Unlock()
	return t.byNodeID[nodeID]
}

func (t *inodeTable) addLocked(added *inode) *inode {
	t.lastNodeID++
	added.nodeID = t.lastNodeID
	t.byNodeID[added.nodeID] = added
	return added
}

// attachLocked counts one reply that gives child to the kernel under entry.
func (t *inodeTable) attachLocked(entry dentry, child *inode) {
	child.lookupCount++
	if known := entry.parent.children[entry.name]; child.getDentryLocked() != entry || known[len(known)-1] != child {
		entry.unlink(child)
		entry.link(child)
	}
}

func (d dentry) link(child *inode) {
	if d.parent.children == nil {
		d.parent.children = make(map[string][]*inode)
	}
	d.parent.children[d.name] = append(d.parent.children[d.name], child)
	child.dentries = append(child.dentries, d)
}

func (d dentry) unlink(child *inode) {
	child.dentries = deleteValue(child.dentries, d)
	if remaining := deleteValue(d.parent.children[d.name], child); len(remaining) > 0 {
		d.parent.children[d.name] = remaining
	} else {
		delete(d.parent.children, d.name)
	}
}

func deleteValue[Value comparable](values []Value, deleted Value) []Value {
	return slices.DeleteFunc(values, func(value Value) bool { return value == deleted })
}

// Forget implements fuse.RawFileSystem.
func (fs *fileSystem) Forget(nodeID, lookupCount uint64) {
	t := &fs.inodes
	forgotten := t.get(nodeID)
	if forgotten == nil || nodeID == fuse.FUSE_ROOT_ID {
		return
	}
	if forgotten.file != nil {
		defer forgotten.file.Forget(lookupCount)
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if forgotten.lookupCount -= lookupCount; forgotten.lookupCount > 0 {
		return
	}
	delete(t.byNodeID, nodeID)
	for len(forgotten.dentries) > 0 {
		forgotten.dentries[0].unlink(forgotten)
	}
	if t.currentDirectories[forgotten.identity] == forgotten {
		delete(t.currentDirectories, forgotten.identity)
	}
	t.removePastFileLocked(forgotten)
}

// retain counts a lookup of child that Forget must undo, and reports false if the kernel has forgotten child.
func (t *inodeTable) retain(child *inode) (isKnown bool) {
	if child.file != nil && !child.file.Retain() {
		return false
	}
	t.mu.Lock()
	if isKnown = t.byNodeID[child.nodeID] == child; isKnown {
		child.lookupCount++
	}
	t.mu.Unlock()
	if !isKnown && child.file != nil {
		child.file.Forget(1)
	}
	return isKnown
}

// findChild returns the inode that entry named when it was last looked up, or nil.
func (t *inodeTable) findChild(entry dentry) *inode {
	t.mu.Lock()
	defer t.mu.Unlock()
	if known := entry.parent.children[entry.name]; len(known) > 0 {
		return known[len(known)-1]
	}
	return nil
}

// findIdentity returns the identity of that inode, or zero.
func (t *inodeTable) findIdentity(entry dentry) id.Identity {
	if child := t.findChild(entry); child != nil {
		return child.getIdentity()
	}
	return id.Identity{}
}

// move records that the kernel renames its entry source to target.
func (t *inodeTable) move(source, target dentry, isExchange bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	relink := func(moved []*inode, from, to dentry) {
		for index, child := range moved {
			if child.kind == currentDirectory {
				if index < len(moved)-1 {
					continue // The kernel has detached the entry of this earlier directory, which keeps its parent.
				}
				child.renameTime = time.Now()
			}
			from.unlink(child)
			to.unlink(child)
			to.link(child)
		}
	}
	moveCachedEntryLocked(source, target, isExchange)
	displaced := slices.Clone(target.parent.children[target.name])
	relink(slices.Clone(source.parent.children[source.name]), source, target)
	if isExchange {
		relink(displaced, target, source)
	}
}

// getDentry returns the entry by which child was found last. Its parent is nil for the root.
func (t *inodeTable) getDentry(child *inode) dentry {
	t.mu.Lock()
	defer t.mu.Unlock()
	return child.getDentryLocked()
}

func (i *inode) getDentryLocked() dentry {
	if len(i.dentries) == 0 {
		return dentry{}
	}
	return i.dentries[len(i.dentries)-1]
}

// getPath returns the path from the tree's root by which child was found last.
func (t *inodeTable) getPath(child *inode) string { return t.getEntryPath(t.getDentry(child)) }

// getEntryPath allocates only its result, because every lookup calls it.
func (t *inodeTable) getEntryPath(entry dentry) string {
	t.mu.Lock()
	defer t.mu.Unlock()
	names, path := make([]string, 0, 16), make([]byte, 0, 256)
	for ; entry.parent != nil && len(names) < maxDepth; entry = entry.parent.getDentryLocked() {
		names = append(names, entry.name)
	}
	for _, name := range slices.Backward(names) {
		path = append(append(path, '/'), name...)
	}
	return cmp.Or(string(path), "/")
}
