package fuselimit

import (
	"sync"
	"sync/atomic"
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

// node is a directory or one version of a file. As in Pumalo, each version has its own kernel inode.
type node struct {
	id   uint64
	mode uint32
	// referenceCount is the kernels' lookup count, plus one while a directory holds the node.
	referenceCount atomic.Int64

	parent *node // Guarded by fileSystem.mutex, like name.
	name   string

	children sync.Map // From name to *node.
	content
}

func (n *node) fillAttributes(out *fuse.Attr) {
	*out = fuse.Attr{Ino: n.id, Mode: n.mode | 0o755, Nlink: 1, Size: n.size}
}

// fillEntry adds a reference for the kernel. It fails if n has lost its last one.
func (n *node) fillEntry(out *fuse.EntryOut) bool {
	for count := n.referenceCount.Load(); ; count = n.referenceCount.Load() {
		if count == 0 {
			return false
		}
		if n.referenceCount.CompareAndSwap(count, count+1) {
			break
		}
	}
	out.NodeId = n.id
	n.fillAttributes(&out.Attr)
	if n.mode == syscall.S_IFDIR {
		out.SetEntryTimeout(directoryEntryTimeout)
	} else {
		out.SetAttrTimeout(fileAttributeTimeout)
	}
	return true
}

func (f *fileSystem) getNode(nodeID uint64) *node {
	value, _ := f.nodes.Load(nodeID)
	return value.(*node)
}

func (f *fileSystem) registerNodeLocked(n *node) {
	f.lastID++
	n.id = f.lastID
	n.referenceCount.Store(1)
	f.nodes.Store(n.id, n)
}

func (f *fileSystem) linkNodeLocked(n, parent *node, name string) {
	n.parent, n.name = parent, name
	if replaced, isReplaced := parent.children.Swap(name, n); isReplaced {
		f.Forget(replaced.(*node).id, 1)
	}
}

func (f *fileSystem) Forget(nodeID, lookupCount uint64) {
	if value, isKnown := f.nodes.Load(nodeID); isKnown && value.(*node).referenceCount.Add(-int64(lookupCount)) == 0 && nodeID != fuse.FUSE_ROOT_ID {
		f.nodes.Delete(nodeID)
	}
}

func (f *fileSystem) Lookup(_ <-chan struct{}, header *fuse.InHeader, name string, out *fuse.EntryOut) fuse.Status {
	for {
		child, isFound := f.getNode(header.NodeId).children.Load(name)
		if !isFound {
			return fuse.ENOENT
		}
		if child.(*node).fillEntry(out) {
			return fuse.OK
		}
	}
}

func (f *fileSystem) GetAttr(_ <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	n := f.getNode(input.NodeId)
	n.fillAttributes(&out.Attr)
	if n.mode != syscall.S_IFDIR {
		out.SetTimeout(fileAttributeTimeout)
	}
	return fuse.OK
}

func (f *fileSystem) createNode(parentID uint64, name string, mode uint32, out *fuse.EntryOut) fuse.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	parent, child := f.getNode(parentID), &node{mode: mode}
	if _, isFound := parent.children.Load(name); isFound {
		return fuse.Status(syscall.EEXIST)
	}
	f.registerNodeLocked(child)
	f.linkNodeLocked(child, parent, name)
	child.fillEntry(out)
	return fuse.OK
}

func (f *fileSystem) Mkdir(_ <-chan struct{}, input *fuse.MkdirIn, name string, out *fuse.EntryOut) fuse.Status {
	return f.createNode(input.NodeId, name, syscall.S_IFDIR, out)
}

func (f *fileSystem) Unlink(_ <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	parent := f.getNode(header.NodeId)
	child, isFound := parent.children.Load(name)
	if !isFound {
		return fuse.ENOENT
	}
	for range child.(*node).children.Range {
		return fuse.Status(syscall.ENOTEMPTY)
	}
	parent.children.Delete(name)
	f.Forget(child.(*node).id, 1)
	return fuse.OK
}

func (f *fileSystem) Rmdir(cancel <-chan struct{}, header *fuse.InHeader, name string) fuse.Status {
	return f.Unlink(cancel, header, name)
}

func (f *fileSystem) Rename(_ <-chan struct{}, input *fuse.RenameIn, oldName, newName string) fuse.Status {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	child, isFound := f.getNode(input.NodeId).children.LoadAndDelete(oldName)
	if !isFound {
		return fuse.ENOENT
	}
	f.linkNodeLocked(child.(*node), f.getNode(input.Newdir), newName)
	return fuse.OK
}

func (f *fileSystem) OpenDir(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	var entries []fuse.DirEntry
	for name, child := range f.getNode(input.NodeId).children.Range {
		entries = append(entries, fuse.DirEntry{Name: name.(string), Ino: child.(*node).id, Mode: child.(*node).mode})
	}
	out.Fh = f.addHandle(entries)
	return fuse.OK
}

func (f *fileSystem) ReadDir(_ <-chan struct{}, input *fuse.ReadIn, out *fuse.DirEntryList) fuse.Status {
	value, _ := f.handles.Load(input.Fh)
	entries := value.([]fuse.DirEntry)
	for _, entry := range entries[min(input.Offset, uint64(len(entries))):] {
		if !out.AddDirEntry(entry) {
			break
		}
	}
	return fuse.OK
}

func (f *fileSystem) ReleaseDir(input *fuse.ReleaseIn) { f.handles.Delete(input.Fh) }
