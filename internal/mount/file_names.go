package mount

import (
	"slices"

	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/tree"
)

// An OPEN, LINK or SETATTR names only an inode, which any process may have looked up last under another of its names. The
// kernel caches no entry of a file, so the caller's own name is that of its thread's preceding lookup.

// fileLookupsPerGeneration is the least number of threads whose last lookup is remembered.
const fileLookupsPerGeneration = 4096

// fileName is an entry that has led to the version of a file with sequence.
type fileName struct {
	dentry
	sequence uint64
}

type fileLookup struct {
	fileName
	nodeID uint64
}

// fileLookups has the last lookup of each thread that has found a file. The lock of inodeTable guards it.
type fileLookups struct{ recent, older map[uint32]fileLookup }

// recordFileLookup notes that the thread has found node, whose inode is file, under entry.
func (t *inodeTable) recordFileLookup(threadID uint32, entry dentry, file *inode, node tree.Node) {
	t.Lock()
	defer t.Unlock()
	lookups, found := &t.fileLookups, fileName{entry, node.Root.Sequence}
	if lookups.recent == nil || len(lookups.recent) >= fileLookupsPerGeneration {
		lookups.recent, lookups.older = map[uint32]fileLookup{}, lookups.recent
	}
	lookups.recent[threadID] = fileLookup{found, file.ID}
	for _, opened := range file.State.openedNames {
		if node.Root.LinkCount == 1 && found.sequence > opened.sequence { // Another workstation may have renamed it.
			*opened = found
		}
	}
}

// findLookupLocked returns the thread's last lookup, and whether that has found file under a name that it still has.
func (t *inodeTable) findLookupLocked(threadID uint32, file *inode) (name fileName, isFound bool) {
	lookup, isRecent := t.fileLookups.recent[threadID]
	if !isRecent {
		lookup = t.fileLookups.older[threadID]
	}
	return lookup.fileName, lookup.nodeID == file.ID && slices.Contains(lookup.GetInodesLocked(), file)
}

// findUsedNameLocked returns the name by which the thread's call has reached file. One that has made no lookup, as through
// /dev/stdout, gets the name of the last open, or else of the last lookup.
func (t *inodeTable) findUsedNameLocked(threadID uint32, file *inode, isOpen bool) fileName {
	lookedUp, isFound := t.findLookupLocked(threadID, file)
	switch opened := file.State.openedNames; {
	case isFound:
		return lookedUp
	case isOpen && len(opened) > 0:
		return *opened[len(opened)-1]
	}
	return fileName{dentry: file.GetEntryLocked()}
}

// findUsedEntry returns the entry by which the request's call has reached file.
func (r *request) findUsedEntry(file *inode) dentry {
	t, isOpen := &r.fs.inodes, file.State.file.IsOpen()
	t.Lock()
	defer t.Unlock()
	return t.findUsedNameLocked(r.Caller.Pid, file, isOpen).dentry
}

// findReopenedName returns the name getter of the descriptor that the request's call reopens. It returns nil if the call has looked
// file up, if file has been opened under one name only, or if neither the caller nor an ancestor has it open.
func (r *request) findReopenedName(file *inode) func() openfile.Name {
	t := &r.fs.inodes
	t.Lock()
	_, isLookedUp := t.findLookupLocked(r.Caller.Pid, file)
	nameCount := len(file.State.openedNames)
	t.Unlock()
	if isLookedUp || nameCount < 2 {
		return nil
	}
	return file.State.file.FindNameGetter(r.getCaller())
}

// newNameGetter returns a function for the name by which the request's call has reached file, and which follows its renames.
func (r *request) newNameGetter(file *inode) func() openfile.Name {
	t, isOpen := &r.fs.inodes, file.State.file.IsOpen()
	if isOpen {
		if getName := r.findReopenedName(file); getName != nil {
			return getName
		}
	}
	t.Lock()
	defer t.Unlock()
	return t.trackNameLocked(file, t.findUsedNameLocked(r.Caller.Pid, file, isOpen))
}

// trackNameLocked returns the name getter of an open of file as used.
func (t *inodeTable) trackNameLocked(file *inode, used fileName) func() openfile.Name {
	tracked, names := new(fileName), file.State.openedNames
	if index := slices.IndexFunc(names, func(name *fileName) bool { return name.dentry == used.dentry }); index >= 0 {
		tracked = names[index]
		names = slices.Delete(names, index, index+1)
	}
	tracked.dentry, tracked.sequence = used.dentry, max(tracked.sequence, used.sequence)
	names = append(names, tracked)
	file.State.openedNames = names
	return func() openfile.Name {
		t.Lock()
		entry := tracked.dentry
		t.Unlock()
		return t.getName(entry)
	}
}

// moveOpenedNamesLocked follows a local rename of file.
func moveOpenedNamesLocked(file *inode, source, target dentry) {
	for _, opened := range file.State.openedNames {
		if opened.dentry == source {
			opened.dentry = target
		}
	}
}
