package mount

import (
	"time"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/pointer"
	"github.com/pumalo/pumalo/internal/profile"
	"github.com/pumalo/pumalo/internal/tree"
)

// contentState is the version that the inode of a past file stands for. It keeps no root block, because the kernel may
// know millions.
type contentState struct {
	pointer pointer.Pointer
	// sourceIndex is the newest commit index at which the file was found, or zero.
	sourceIndex id.CommitIndex
	// readRanges are the first reads of the file in a View.
	readRanges []profile.Range
}

func (t *inodeTable) getContent(file *inode) contentState {
	t.mu.Lock()
	defer t.mu.Unlock()
	return file.content
}

// getIdentity differs from the inode's own for a new file whose name another workstation created first.
func (i *inode) getIdentity() id.Identity {
	if i.kind == currentFile {
		return i.file.GetIdentity()
	}
	return i.identity
}

// replyWithFileEntry gives the kernel an inode for node, which was current a moment ago.
func (r *request) replyWithFileEntry(entry dentry, node tree.Node, out *fuse.EntryOut) (*inode, error) {
	file, state, err := r.fs.openFiles.Lookup(r, r.caller.Pid, node)
	if err != nil {
		return nil, err
	}
	return r.attachFile(entry, file, state, out), nil
}

// attachFile gives the kernel the inode of file, and the caller's reference to that.
func (r *request) attachFile(entry dentry, file *openfile.File, state openfile.State, out *fuse.EntryOut) *inode {
	if state.HasProvisionalTimes {
		file.RecordStat(r.getCaller().ProcessID)
	}
	t := &r.fs.inodes
	t.mu.Lock()
	defer t.mu.Unlock()
	attached := t.byNodeID[file.ID]
	if attached == nil {
		attached = &inode{nodeID: file.ID, kind: currentFile, identity: state.Node.Identity, file: file}
		t.byNodeID[file.ID] = attached
	}
	t.attachLocked(entry, attached)
	out.NodeId, out.Attr = file.ID, newAttributes(state, state.InodeNumber)
	out.SetAttrTimeout(attached.attributes.getLookupTimeout(state))
	return attached
}

// getFileState returns what the inode of a file shows. It does not ask the ring: the inode keeps its version.
func (r *request) getFileState(file *inode) (openfile.State, error) {
	if file.kind == currentFile {
		state, _, err := file.file.GetState(r)
		return state, err
	}
	node := tree.Node{Identity: file.identity, Pointer: r.fs.inodes.getContent(file).pointer}
	var err error
	if node.Root, err = r.fs.tree.Versions.LoadRoot(r, node.Pointer.Version); err != nil {
		return openfile.State{}, tree.ClassifyBlockError(err)
	}
	return openfile.NewState(node), nil
}

// getCurrentFileState answers GETATTR. An inode that is not open may have been reached without a lookup.
func (r *request) getCurrentFileState(input *fuse.GetAttrIn) (openfile.State, error) {
	file := r.inode.file
	state, isOpen, err := file.GetState(r)
	if err != nil {
		return state, err
	}
	if !isOpen {
		r.inode.attributes.directAccessTime.Store(time.Now().UnixNano())
		current, err := r.readCurrentNode()
		if err != nil {
			return state, err
		}
		return file.Advance(r, current)
	}
	if _, isOwn := r.fs.sizeRefreshers.Load(r.caller.Pid); isOwn {
		return state, nil // It is no sign of a follower.
	}
	hasHandle := input.Flags()&fuse.FUSE_GETATTR_FH != 0
	if !hasHandle && state.HasProvisionalTimes {
		file.RecordStat(r.getCaller().ProcessID)
	}
	if file.Poll(hasHandle); hasHandle && state.ChecksEachRead {
		if err := r.fs.files.get(input.Fh()).PrepareRead(r); err != nil {
			return state, err
		}
		state, _, err = file.GetState(r)
	}
	return state, err
}

// readCurrentNode returns the current version of the request's inode, which may not exist.
func (r *request) readCurrentNode() (current tree.Node, err error) {
	err = r.readTree(func(snapshot *tree.Snapshot) (err error) {
		current, err = snapshot.Load(r, r.inode.getIdentity())
		return err
	})
	return current, err
}

// getName returns entry as package openfile names it.
func (t *inodeTable) getName(entry dentry) openfile.Name {
	if entry.parent == nil {
		return openfile.Name{}
	}
	return openfile.Name{Directory: entry.parent.identity, Name: entry.name, Path: t.getEntryPath(entry)}
}

// newNameGetter returns a function for the name by which file was found last.
func (t *inodeTable) newNameGetter(file *inode) func() openfile.Name {
	return func() openfile.Name { return t.getName(t.getDentry(file)) }
}
