package mount

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/openfile"
)

type (
	inode  = nodes.Inode[inodeState]
	dentry = nodes.Entry[inodeState]
)

// inodeState is what an inode of the live mount has beyond one of a pinned mount.
type inodeState struct {
	file *openfile.File // of a current file, whose ID is the node ID

	// mayLackLookups marks an inode of an earlier process.
	mayLackLookups bool

	// The lock of inodeTable guards these.
	entryCache entryCache
	directoryState
	// openedNames are those by which a current file has been opened, the most recent last.
	openedNames []*fileName

	appends    appendState
	attributes fileAttributes
	// wasOpened is set by each OPEN, and cleared by trimQueueLocked.
	wasOpened atomic.Bool
	// lastAttributes are those that the kernel got last for a current directory.
	lastAttributes atomic.Pointer[fuse.Attr]
	// statahead is that of the open handle which has listed a large current directory last, or nil.
	statahead atomic.Pointer[statahead]
}

// inodeTable has every inode that the kernel knows.
type inodeTable struct {
	nodes.Table[inodeState]
	clock runningClock
	// renameMu is held during a RENAME between directories, as the kernel's own lock for those is.
	renameMu sync.Mutex
	// lastRenameTime is when the last such RENAME ended. renameMu guards it.
	lastRenameTime time.Time

	// The lock of Table guards these.
	currentDirectories map[id.Identity]*inode
	// pendingReplies is indexed by thread ID.
	pendingReplies map[uint32]pendingReply
	fileLookups    fileLookups
	pruneQueues    pruneQueues

	// pendingReplyCounts counts pendingReplies by the remainder of the thread ID, so that most requests need no lock to find none.
	pendingReplyCounts [1024]atomic.Int32
}

func (t *inodeTable) initialize(root *inode) {
	t.currentDirectories = make(map[id.Identity]*inode)
	t.pendingReplies = make(map[uint32]pendingReply)
	t.clock.beforeTick = t.checkPendingReplies
	t.Initialize(root)
}

// Forget implements fuse.RawFileSystem.
func (fs *fileSystem) Forget(nodeID, lookupCount uint64) {
	t := &fs.inodes
	forgotten := t.Get(nodeID)
	if forgotten == nil {
		return
	}
	if forgotten.State.file != nil {
		defer forgotten.State.file.Forget(lookupCount)
	}
	t.Lock()
	defer t.Unlock()
	if t.ForgetLocked(forgotten, lookupCount) && t.currentDirectories[forgotten.Identity] == forgotten {
		delete(t.currentDirectories, forgotten.Identity)
	}
}

// retain counts a lookup of child that Forget must undo, and reports false if the kernel has forgotten child.
func (t *inodeTable) retain(child *inode) (isKnown bool) {
	if child.State.file != nil && !child.State.file.Retain() {
		return false
	}
	if isKnown = t.Retain(child); !isKnown && child.State.file != nil {
		child.State.file.Forget(1)
	}
	return isKnown
}

// findIdentity returns the identity of that inode, or zero.
func (t *inodeTable) findIdentity(entry dentry) id.Identity {
	if child := t.FindChild(entry); child != nil {
		return getIdentity(child)
	}
	return id.Identity{}
}

// move records that the kernel renames its entry source to target.
func (t *inodeTable) move(source, target dentry, isExchange bool) {
	t.Lock()
	defer t.Unlock()
	relink := func(moved []*inode, from, to dentry) {
		for index, child := range moved {
			if child.Kind == nodes.CurrentDirectory {
				if index < len(moved)-1 {
					continue // The kernel has detached the entry of this earlier directory, which keeps its parent.
				}
				child.State.renameTime = time.Now()
			}
			from.UnlinkLocked(child)
			to.UnlinkLocked(child)
			to.LinkLocked(child)
			moveOpenedNamesLocked(child, from, to)
		}
	}
	moveCachedEntryLocked(source, target, isExchange)
	displaced := slices.Clone(target.GetInodesLocked())
	relink(slices.Clone(source.GetInodesLocked()), source, target)
	if isExchange {
		relink(displaced, target, source)
	}
}
