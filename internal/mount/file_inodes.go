package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mount/treefs"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/tree"
	"github.com/pumalo/pumalo/internal/version"
)

// getIdentity differs from the inode's own for a new file whose name another workstation created first.
func getIdentity(i *inode) id.Identity {
	if i.Kind == nodes.CurrentFile {
		return i.State.file.GetIdentity()
	}
	return i.Identity
}

// replyWithFileEntry gives the kernel an inode for node, which was current a moment ago.
func (r *request) replyWithFileEntry(entry dentry, node tree.Node, out *fuse.EntryOut) (*inode, error) {
	file, state, err := r.fs.openFiles.Lookup(r, r.Caller.Pid, node)
	if err != nil {
		return nil, err
	}
	attached := r.attachFile(entry, file, state, out)
	r.fs.inodes.recordFileLookup(r.Caller.Pid, entry, attached, node)
	return attached, nil
}

// attachFile gives the kernel the inode of file, and the caller's reference to that.
func (r *request) attachFile(entry dentry, file *openfile.File, state openfile.State, out *fuse.EntryOut) *inode {
	if state.HasProvisionalTimes {
		file.RecordStat(r.getCaller().ProcessID)
	}
	t := &r.fs.inodes
	t.Lock()
	defer t.Unlock()
	attached := t.Get(file.ID)
	if attached == nil {
		attached = t.AddLocked(&inode{ID: file.ID, Kind: nodes.CurrentFile, Identity: state.Node.Identity, State: inodeState{file: file}})
		if pruned := t.addPrunableLocked(attached); len(pruned) > 0 {
			go r.fs.Kernel.PruneNotify(pruned)
		}
	}
	t.AttachLocked(entry, attached)
	out.NodeId, out.Attr = file.ID, treefs.NewAttributes(state, state.InodeNumber)
	// Under a new name the kernel keeps the inode's ACL until it refreshes the attributes, and it opens a FIFO without a request.
	if kind := state.Node.Root.Kind; kind == version.KindFile || kind == version.KindSymlink || !r.fs.Kernel.EnforcesACLs() {
		out.SetAttrTimeout(attached.State.attributes.getLookupTimeout(state))
	}
	return attached
}

// getFileState returns what the inode of a file shows. It does not ask the ring: the inode keeps its version.
func (r *request) getFileState(file *inode) (openfile.State, error) {
	if file.Kind == nodes.CurrentFile {
		state, _, err := file.State.file.GetState(r)
		return state, err
	}
	return r.ReadPastFileState(file)
}

// getCurrentFileState answers GETATTR. An inode that is not open may have been reached without a lookup.
func (r *request) getCurrentFileState(input *fuse.GetAttrIn) (openfile.State, error) {
	file := r.Inode.State.file
	state, isOpen, err := file.GetState(r)
	if err != nil {
		return state, err
	}
	if !isOpen {
		r.Inode.State.attributes.directAccessTime.Store(time.Now().UnixNano())
		current, err := r.readCurrentNode()
		if err != nil {
			return state, err
		}
		return file.Advance(r, current)
	}
	if _, isOwn := r.fs.sizeRefreshers.Load(r.Caller.Pid); isOwn {
		return state, nil // It is no sign of a follower.
	}
	hasHandle := input.Flags()&fuse.FUSE_GETATTR_FH != 0
	if !hasHandle && state.HasProvisionalTimes {
		file.RecordStat(r.getCaller().ProcessID)
	}
	if file.Poll(hasHandle); hasHandle && state.ChecksEachRead {
		if err := r.fs.files.Get(input.Fh()).PrepareRead(r); err != nil {
			return state, err
		}
		state, _, err = file.GetState(r)
	}
	return state, err
}

// readCurrentNode returns the current version of the request's inode, which may not exist.
func (r *request) readCurrentNode() (current tree.Node, err error) {
	err = r.ReadTree(func(snapshot *tree.Snapshot) (err error) {
		current, err = snapshot.Load(r, getIdentity(r.Inode))
		return err
	})
	return current, err
}

// getName returns entry as package openfile names it.
func (t *inodeTable) getName(entry dentry) openfile.Name {
	if entry.Parent == nil {
		return openfile.Name{}
	}
	return openfile.Name{Directory: entry.Parent.Identity, Name: entry.Name, Path: t.GetEntryPath(entry)}
}
