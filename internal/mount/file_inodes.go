package mount

import (
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/tree"
)

// contentState is the version that a file's inode, and the kernel's pages for it, stand for.
type contentState struct {
	// file is set while the inode is open, and then supersedes the other fields. A closed inode keeps no root block,
	// because the kernel may know millions.
	file *namespace.File

	pointer                   pointer.Pointer
	sequence, contentSequence uint64
	// hasPrivatePages reports that the kernel may have pages that are not those of the version.
	hasPrivatePages bool
	// sourceIndex is, for a file from history, the newest commit index at which it was found, or zero.
	sourceIndex id.CommitIndex
	// lookupTime is when the latest request began that found the file current.
	lookupTime time.Time
}

// advance moves the state to node if that is newer, and reports whether it was.
func (c *contentState) advance(node tree.Node) bool {
	if node.Root.Sequence <= c.sequence {
		return false
	}
	c.pointer, c.sequence, c.contentSequence = node.Pointer, node.Root.Sequence, node.Root.ContentSequence
	return true
}

func (t *inodeTable) getContent(file *inode) contentState {
	t.mu.Lock()
	defer t.mu.Unlock()
	return file.content
}

// attachCurrentFile returns the inode for node, which was current a moment ago, and the state of its content.
func (r *request) attachCurrentFile(entry dentry, node tree.Node) (*inode, contentState) {
	t := &r.fs.inodes
	t.mu.Lock()
	isTruncating := t.truncations[r.caller.Pid] == node.Identity
	var attached *inode
	if !isTruncating {
		attached = t.findCurrentFileLocked(node)
	}
	isKnown := attached != nil
	if !isKnown {
		attached = t.addLocked(&inode{kind: currentFile, identity: node.Identity})
		if !isTruncating {
			t.currentFiles[node.Identity] = attached
		}
	}
	isNewer := attached.content.advance(node)
	if startTime := r.deadline.Add(-r.fs.Timeout); startTime.After(attached.content.lookupTime) {
		attached.content.lookupTime = startTime
	}
	content := attached.content
	t.attachLocked(entry, attached)
	t.mu.Unlock()
	if isKnown && isNewer {
		// The kernel keeps the first of two overlapping replies, which may be the older one. This makes it keep neither.
		r.fs.kernel.InodeNotify(attached.nodeID, -1, 0)
	}
	return attached, content
}

// findCurrentFileLocked returns the inode that has the content of node or newer content. It may release t.mu.
func (t *inodeTable) findCurrentFileLocked(node tree.Node) *inode {
	for {
		known := t.currentFiles[node.Identity]
		if known == nil || known.content.hasPrivatePages {
			return nil
		}
		file := known.content.file
		represents := node.Root.ContentSequence <= known.content.contentSequence
		if file != nil {
			t.mu.Unlock()
			represents = file.Represents(node)
			t.mu.Lock()
			if t.currentFiles[node.Identity] != known || known.content.file != file {
				continue
			}
		}
		if !represents {
			return nil
		}
		return known
	}
}

// getFileState returns what the inode of a file shows. It does not ask the ring: the inode keeps its version.
func (r *request) getFileState(file *inode) (namespace.FileState, error) {
	content := r.fs.inodes.getContent(file)
	if content.file != nil {
		return content.file.GetState(), nil
	}
	if content.pointer.Version.IsZero() {
		return namespace.FileState{}, errkind.NotFound // The transaction that created the file also deleted it.
	}
	root, err := r.fs.tree.Versions.LoadRoot(r, content.pointer.Version)
	if err != nil {
		return namespace.FileState{}, tree.ClassifyBlockError(err)
	}
	return newFileState(tree.Node{Identity: file.identity, Pointer: content.pointer, Root: root}), nil
}

func newFileState(node tree.Node) namespace.FileState {
	return namespace.FileState{Node: node, Size: node.Root.Content.Size}
}

// addHandle opens the inode of handle at node, unless it is open already. The caller holds openMu.
func (fs *fileSystem) addHandle(handle *fileHandle, node tree.Node) {
	opened := handle.inode
	switch {
	case len(opened.handles) > 0:
		handle.file = opened.handles[0].file
	case opened.kind == pastFile:
		handle.file = fs.Namespace.OpenImmutableFile(node)
	default:
		handle.file = fs.Namespace.OpenFile(node)
	}
	opened.handles, opened.wasOpened = append(opened.handles, handle), true
	fs.inodes.mu.Lock()
	defer fs.inodes.mu.Unlock()
	opened.content.file = handle.file
}

// removeHandle closes the inode of handle if it has no other. The caller holds openMu.
func (fs *fileSystem) removeHandle(handle *fileHandle) {
	closed := handle.inode
	if handle.isWritable {
		close(handle.released)
	}
	if closed.handles = deleteValue(closed.handles, handle); len(closed.handles) > 0 {
		return
	}
	state := handle.file.GetState()
	fs.inodes.mu.Lock()
	closed.content.file = nil
	closed.content.advance(state.Node)
	closed.content.hasPrivatePages = closed.content.hasPrivatePages || state.IsDirty || state.IsPrivate
	fs.inodes.mu.Unlock()
	handle.file.Close()
}

// beginTruncation reports whether the thread may truncate file in place, which then becomes the identity's current
// inode. If file has readers, the first attempt is refused instead, and the thread's next lookups get a new inode
// that no other thread can open.
func (t *inodeTable) beginTruncation(file *inode, threadID uint32, hasOnlyReaders, isSecondAttempt bool) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if hasOnlyReaders && !isSecondAttempt {
		t.truncations[threadID] = file.identity
		return false
	}
	if current := t.currentFiles[file.identity]; current == nil || current.content.contentSequence <= file.content.contentSequence {
		t.currentFiles[file.identity] = file
	}
	return true
}

// takeTruncation ends what beginTruncation started for the thread, and reports whether that concerned file.
func (t *inodeTable) takeTruncation(file *inode, threadID uint32) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	defer delete(t.truncations, threadID)
	return t.truncations[threadID] == file.identity
}
