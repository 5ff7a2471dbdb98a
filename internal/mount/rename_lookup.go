package mount

import (
	"path"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/process"
	"github.com/pumalo/pumalo/internal/tree"
)

// The kernel looks up the two names of a rename one after the other. If both have one inode, it returns success without a
// RENAME. So where another workstation has moved the source to the target in between, the target gets an inode of its own.

// foundEntry is the result of a lookup.
type foundEntry struct {
	dentry
	identity         id.Identity
	staleAnswerCount int
}

// recentLookups has a thread's last lookup, and the last one before it of another entry and identity. The kernel looks an entry up
// twice if the first answer has invalidated it, and the answers can differ. Only that thread's requests use it.
type recentLookups struct{ last, earlier foundEntry }

// getLastOther returns the last lookup of another entry than entry. It is zero if there is none. l may be nil.
func (l *recentLookups) getLastOther(entry dentry) *foundEntry {
	switch {
	case l == nil:
		return &foundEntry{}
	case l.last.dentry == entry:
		return &l.earlier
	}
	return &l.last
}

// needsOwnInode reports whether the lookup of entry, which has found child, may be the second of such a rename.
func (r *request) needsOwnInode(entry dentry, child tree.Node) (bool, error) {
	fs, threadID := r.fs, r.Caller.Pid
	lastLookup, isKnownThread := fs.lastLookups.GetIfPresent(threadID)
	if !isKnownThread { // Each Set takes the lock of the whole cache, so only a thread's first lookup makes one.
		lastLookup = new(atomic.Pointer[recentLookups])
		fs.lastLookups.Set(threadID, lastLookup)
	}
	previous := lastLookup.Load().getLastOther(entry)
	next := &recentLookups{last: foundEntry{dentry: entry, identity: child.Identity}}
	if previous.identity != child.Identity {
		next.earlier = *previous
		if previous = nil; child.IsDirectory() {
			previous = fs.inodes.findCachedSibling(entry, child.Identity)
		}
	}
	isRename, isKnown, isMoved := false, true, false
	if previous != nil {
		isRename, isKnown = r.isRenaming(previous.dentry, entry)
	}
	if isRename || !isKnown {
		hasBothNames, err := r.hasEntries(child.Identity, previous.dentry, entry)
		if err != nil {
			return false, err
		}
		isMoved = !hasBothNames
	}
	// previous stays, because the kernel repeats a lookup that has invalidated its entry.
	if isMoved && (isRename || child.IsDirectory()) {
		return true, nil
	}
	// Another call could open an inode of its own, and so miss the file's unsaved writes. It is repeated instead.
	if isMoved && (previous.staleAnswerCount == 0 || (previous.staleAnswerCount == 1 && fs.inodes.FindChild(entry) != nil)) {
		previous.staleAnswerCount++
		return false, syscall.ESTALE
	}
	lastLookup.Store(next)
	return false, nil
}

// isRenaming reports whether the caller's system call, if that is known, renames source to target. The previous lookup may
// belong to an earlier call.
func (r *request) isRenaming(source, target dentry) (isRename, isKnown bool) {
	systemCall := process.ReadSystemCall(r.Caller.Pid)
	call := process.ReadPathCall(r.Caller.Pid, systemCall)
	if !call.IsRename {
		return false, systemCall != ""
	}
	sourcePath, targetPath := path.Clean(call.Paths[0].Text), path.Clean(call.Paths[1].Text)
	if path.Base(sourcePath) != source.Name || path.Base(targetPath) != target.Name {
		return false, true
	}
	if path.Dir(sourcePath) == "." {
		return call.Paths[0].StartsAt(r.fs.Directory, source.Parent.Identity.InodeNumber()), true
	}
	// With equal names, this may be the source's lookup. That is provably so if its directory has the name of target's alone.
	sourceParent, t := path.Base(path.Dir(sourcePath)), &r.fs.inodes
	return source.Name != target.Name || sourceParent != t.GetEntry(target.Parent).Name || sourceParent == t.GetEntry(source.Parent).Name, true
}

// findCachedSibling returns another entry of the directory with identity that the kernel can use without a lookup, if that
// has the parent of entry. The kernel moves no directory to another parent during a rename.
func (t *inodeTable) findCachedSibling(entry dentry, identity id.Identity) *foundEntry {
	t.Lock()
	directory := t.currentDirectories[identity]
	t.Unlock()
	if directory == nil {
		return nil
	}
	if sibling, cached := t.findCachedEntry(directory); cached != nil && sibling.Parent == entry.Parent && sibling != entry {
		return &foundEntry{dentry: sibling, identity: identity}
	}
	return nil
}

// hasEntries reports whether all of entries name identity at one moment.
func (r *request) hasEntries(identity id.Identity, entries ...dentry) (hasAll bool, err error) {
	err = r.ReadTree(func(snapshot *tree.Snapshot) error {
		for _, entry := range entries {
			parent, err := snapshot.Load(r, entry.Parent.Identity)
			if err != nil {
				return err
			}
			if hasAll, err = r.hasEntry(parent, entry.Name, identity); err != nil || !hasAll {
				return err
			}
		}
		return nil
	})
	return hasAll, err
}

// replyWithOwnInode gives the kernel an inode for node that no other name has.
func (r *request) replyWithOwnInode(entry dentry, node tree.Node, out *fuse.EntryOut) error {
	if !node.IsDirectory() {
		file, state := r.fs.openFiles.AddReservedFile(node)
		r.attachFile(entry, file, state, out)
		return nil
	}
	t := &r.fs.inodes
	t.Lock()
	delete(t.currentDirectories, node.Identity)
	t.Unlock()
	return r.replyWithCurrentEntry(entry.Name, node, out)
}
