package namespace

import (
	"context"
	"slices"
	"sync"

	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/tree"
)

// openFileTable lists this peer's open files by identity.
type openFileTable struct {
	mu    sync.Mutex
	files map[id.Identity][]*File
	// isMaintained reports that maintainPins is running.
	isMaintained bool
	// pastVersionOpened asks maintainPins for an early renewal.
	pastVersionOpened chan struct{}
}

func (t *openFileTable) initialize() {
	t.files, t.pastVersionOpened = make(map[id.Identity][]*File), make(chan struct{}, 1)
}

// add reports whether the caller must start maintainPins.
func (t *openFileTable) add(identity id.Identity, file *File) (needsMaintenance bool) {
	t.mu.Lock()
	defer t.mu.Unlock()
	t.files[identity] = append(t.files[identity], file)
	if file.isImmutable && len(t.pastVersionOpened) == 0 {
		t.pastVersionOpened <- struct{}{}
	}
	needsMaintenance, t.isMaintained = !t.isMaintained, true
	return needsMaintenance
}

func (t *openFileTable) remove(identity id.Identity, file *File) {
	t.mu.Lock()
	defer t.mu.Unlock()
	files := slices.DeleteFunc(t.files[identity], func(other *File) bool { return other == file })
	if len(files) == 0 {
		delete(t.files, identity)
	} else {
		t.files[identity] = files
	}
}

// findMutable returns the open files of identity that belong to the current tree.
func (t *openFileTable) findMutable(identity id.Identity) []*File {
	t.mu.Lock()
	defer t.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(t.files[identity]), func(file *File) bool { return file.isImmutable })
}

// listAll returns every open file. If there is none, maintainPins must stop.
func (t *openFileTable) listAll() (all []*File) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, files := range t.files {
		all = append(all, files...)
	}
	t.isMaintained = len(all) > 0
	return all
}

// observe tells the open files of node about a change that this workstation committed.
func (t *openFileTable) observe(node tree.Node) {
	if !node.Exists() {
		return
	}
	for _, file := range t.findMutable(node.Identity) {
		file.adopt(node)
	}
}

// MarkUnlinked lets the open files of target be written without a commit, if the mount has just deleted it. After any
// other deletion their saves are refused and kept.
func (n *Namespace) MarkUnlinked(target tree.Node) {
	if target.Exists() {
		return
	}
	for _, file := range n.openFiles.findMutable(target.Identity) {
		file.updateState(func(state *FileState) { state.IsUnlinked = true })
	}
}

// SaveOpenFiles commits this workstation's uncommitted writes to identity. A file that is renamed before it is
// closed would otherwise appear to other workstations under its new name with its old content.
func (n *Namespace) SaveOpenFiles(ctx context.Context, identity id.Identity) (isSaved bool, err error) {
	for _, file := range n.openFiles.findMutable(identity) {
		if file.GetState().IsDirty {
			if _, err := file.Save(ctx); err != nil {
				return isSaved, err
			}
			isSaved = true
		}
	}
	return isSaved, nil
}
