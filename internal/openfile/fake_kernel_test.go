package openfile

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"errors"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/filelock"
	"github.com/pumalo/pumalo/internal/id"
	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/tree"
)

// fakeKernel makes the calls of a Table that Linux's FUSE client and package mount make for a system call. It has a page
// cache and cached attributes. Offsets and sizes count pages, and every page is filled with the ID of one write.
type fakeKernel struct {
	ctx       context.Context
	namespace *namespace.Namespace
	pageSize  int
	// onWriteback reports the description through which a page of a mapping is written.
	onWriteback func(writeID, *description)

	// mu is held during each system call, except while that waits for the Table.
	mu              sync.Mutex
	table           *Table
	inodes          map[uint64]*fakeInode
	processes       map[uint32]*fakeProcess
	pendingReleases []*description
	lastID          uint32
}

// writeID identifies one written page. Zero is a hole.
type writeID uint32

// tornPage is a page that has the bytes of several writes.
const tornPage = ^writeID(0)

type fakeInode struct {
	file        *File
	lookupCount uint64
	name        Name
	state       State
	size        int
	// invalidationCount lets a reply that overlaps an invalidation be ignored.
	invalidationCount int
	attributeExpiry   time.Time
	pages, dirtyPages map[int]writeID
	descriptions      []*description
	mappings          []*description // the newest is last
}

// description is an open file description.
type description struct {
	id              uint32
	kernel          *fakeKernel
	inode           *fakeInode
	handle          *Handle
	intent          Intent
	offset          int
	descriptorCount int
	// isOrphaned reports that the peer has stopped since the open.
	isOrphaned bool
}

type fakeProcess struct {
	id          uint32
	kernel      *fakeKernel
	parent      *fakeProcess
	credentials *namespace.Credentials
	descriptors []*description
	isKilled    bool
}

var errDisconnected = errors.New("the descriptor belongs to a stopped peer")

func encodePage(write writeID, pageSize int) []byte {
	return bytes.Repeat(binary.LittleEndian.AppendUint32(nil, uint32(write)), pageSize/4)
}

func decodePages(data []byte, pageSize int) (pages []writeID) {
	for page := range slices.Chunk(data, pageSize) {
		if len(page) == pageSize && bytes.Equal(page[4:], page[:pageSize-4]) {
			pages = append(pages, writeID(binary.LittleEndian.Uint32(page)))
		} else {
			pages = append(pages, tornPage)
		}
	}
	return pages
}

// send runs request without mu.
func (k *fakeKernel) send(request func() error) error {
	k.mu.Unlock()
	defer k.mu.Lock()
	return request()
}

func (k *fakeKernel) getBytes(pageCount int) int64 { return int64(pageCount * k.pageSize) }

func (k *fakeKernel) getPageCount(byteCount int64) int {
	return (int(byteCount) + k.pageSize - 1) / k.pageSize
}

func (k *fakeKernel) updateInode(fileID uint64, update func(*fakeInode)) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if inode := k.inodes[fileID]; inode != nil {
		update(inode)
	}
}

func (i *fakeInode) invalidateAttributes() {
	i.attributeExpiry = time.Time{}
	i.invalidationCount++
}

func (k *fakeKernel) InvalidateAttributes(fileID uint64) {
	k.updateInode(fileID, (*fakeInode).invalidateAttributes)
}

func (k *fakeKernel) InvalidatePages(fileID uint64, offset int64) {
	k.updateInode(fileID, func(inode *fakeInode) {
		inode.invalidateAttributes()
		k.dropPages(inode, int(offset)/k.pageSize)
	})
}

func (k *fakeKernel) ResetPages(fileID uint64, size int64) {
	k.StorePages(fileID, size-1, []byte{0})
	k.InvalidatePages(fileID, 0)
}

func (k *fakeKernel) StorePages(fileID uint64, offset int64, data []byte) {
	k.updateInode(fileID, func(inode *fakeInode) {
		inode.size = max(inode.size, k.getPageCount(offset+int64(len(data))))
		if offset == 0 {
			maps.Insert(inode.pages, slices.All(decodePages(data, k.pageSize)))
		}
	})
}

func (*fakeKernel) NotifyWatches(uint64) {}

func (k *fakeKernel) CanMapDirectHandles() bool { return true }

func (k *fakeKernel) ReadProcess(processID uint32) (parentID uint32, startTime uint64, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	found := k.processes[processID]
	if found == nil {
		return 0, 0, fs.ErrNotExist
	}
	if found.parent != nil && k.processes[found.parent.id] != nil {
		parentID = found.parent.id
	}
	return parentID, uint64(processID), nil
}

// threadsPerProcess spaces the process IDs. The IDs in between are those of threads.
const threadsPerProcess = 10

func (k *fakeKernel) WasKilled(threadID uint32) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	found := k.processes[threadID-threadID%threadsPerProcess]
	return found != nil && found.isKilled
}

func (k *fakeKernel) WatchExit(processID uint32) ExitWatch {
	k.mu.Lock()
	defer k.mu.Unlock()
	return cmp.Or(k.processes[processID], new(fakeProcess))
}

func (p *fakeProcess) WasKilled() bool { return p.isKilled }

func (*fakeProcess) Close() {}

// IsFork is false, because every child starts a program.
func (*fakeKernel) IsFork(uint32) bool { return false }

func (k *fakeKernel) ListSharedMappings(processID uint32) (inodeNumbers []uint64, err error) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, d := range cmp.Or(k.processes[processID], new(fakeProcess)).descriptors {
		if slices.Contains(d.inode.mappings, d) {
			inodeNumbers = append(inodeNumbers, d.inode.state.InodeNumber)
		}
	}
	return inodeNumbers, nil
}

func (k *fakeKernel) IsMappedWritable(inodeNumber uint64) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, p := range k.processes {
		if !p.isKilled && slices.ContainsFunc(p.descriptors, func(d *description) bool {
			return d.inode.state.InodeNumber == inodeNumber && slices.Contains(d.inode.mappings, d)
		}) {
			return true
		}
	}
	return false
}

func (k *fakeKernel) holdsDescriptor(processID uint32, inodeNumber uint64, matches func(*description) bool) bool {
	k.mu.Lock()
	defer k.mu.Unlock()
	found := k.processes[processID]
	return found != nil && slices.ContainsFunc(found.descriptors, func(d *description) bool { return d.inode.state.InodeNumber == inodeNumber && matches(d) })
}

func (*fakeKernel) ListMappers(uint64) []uint32 { return nil }

func (k *fakeKernel) HoldsDescriptor(processID uint32, inodeNumber uint64, matches func(Intent, int64) bool) bool {
	return k.holdsDescriptor(processID, inodeNumber, func(d *description) bool { return matches(d.intent, k.getBytes(d.offset)) })
}

func (*fakeKernel) HasOneThread(uint32) bool { return true }

func (*fakeKernel) ConfirmSize(uint32, uint64) bool { return true }

func (*fakeKernel) MultiplexesThreads(uint32) bool { return false }

func (*fakeKernel) ListChildren(uint32) []uint32 { return nil }

func (*fakeKernel) IsExiting(uint32) bool { return false }

func (*fakeKernel) UsesBindMount(uint32, string) bool { return false }

func (k *fakeKernel) HoldsOrphanedDescriptor(processID uint32, inodeNumber uint64) bool {
	return k.holdsDescriptor(processID, inodeNumber, func(d *description) bool { return d.isOrphaned })
}

// writeBack sends the dirty pages from firstIndex on, through the description that was mapped last.
func (k *fakeKernel) writeBack(inode *fakeInode, firstIndex int) {
	for _, index := range slices.Sorted(maps.Keys(inode.dirtyPages)) {
		if write, isDirty := inode.dirtyPages[index]; isDirty && index >= firstIndex {
			delete(inode.dirtyPages, index)
			through := inode.mappings[len(inode.mappings)-1]
			k.onWriteback(write, through)
			_ = k.send(func() error {
				return through.handle.Write(k.ctx, Caller{}, encodePage(write, k.pageSize), k.getBytes(index), WriteMapped)
			})
		}
	}
}

func (k *fakeKernel) dropPages(inode *fakeInode, firstIndex int) {
	k.writeBack(inode, firstIndex)
	inode.discardPages(firstIndex)
}

func (i *fakeInode) discardPages(firstIndex int) {
	isDiscarded := func(index int, _ writeID) bool { return index >= firstIndex }
	maps.DeleteFunc(i.pages, isDiscarded)
	maps.DeleteFunc(i.dirtyPages, isDiscarded)
}

// setAttributes drops the pages if the size or the modification time has changed, as FUSE_AUTO_INVAL_DATA does.
func (k *fakeKernel) setAttributes(inode *fakeInode, state State) {
	getModifyTime := func(state State) time.Time {
		if state.ModifyTime.IsZero() && state.Node.Exists() {
			return state.Node.Root.ModifyTime
		}
		return state.ModifyTime
	}
	size := k.getPageCount(state.Size)
	isChanged := size != inode.size || !getModifyTime(state).Equal(getModifyTime(inode.state))
	if inode.state, inode.size, inode.attributeExpiry = state, size, time.Now().Add(time.Second); state.ChecksEachRead {
		inode.attributeExpiry = time.Time{}
	}
	if inode.discardPages(size); isChanged {
		k.dropPages(inode, 0)
	}
}

// refreshAttributes is GETATTR for an open file, unless the cached attributes are valid.
func (d *description) refreshAttributes(isRead bool) error {
	k, inode := d.kernel, d.inode
	for time.Now().After(inode.attributeExpiry) {
		var state State
		invalidationCount := inode.invalidationCount
		if err := k.send(func() (err error) {
			state, _, err = inode.file.GetState(k.ctx)
			if inode.file.Poll(isRead); isRead && state.ChecksEachRead {
				err = d.handle.PrepareRead(k.ctx)
				state = d.handle.GetState()
			}
			return err
		}); err != nil {
			return err
		}
		if invalidationCount == inode.invalidationCount {
			k.setAttributes(inode, state)
			break
		}
	}
	return nil
}

// attachInode is the reply to a lookup that has found node.
func (k *fakeKernel) attachInode(caller Caller, name Name, node tree.Node) (*fakeInode, error) {
	var file *File
	var state State
	if err := k.send(func() (err error) {
		file, state, err = k.table.Lookup(k.ctx, caller.ThreadID, node)
		return err
	}); err != nil {
		return nil, err
	}
	inode := k.inodes[file.ID]
	if inode == nil {
		inode = &fakeInode{file: file, pages: map[int]writeID{}, dirtyPages: map[int]writeID{}}
		k.inodes[file.ID] = inode
	}
	inode.lookupCount++
	inode.name = name
	k.setAttributes(inode, state)
	return inode, nil
}

func (k *fakeKernel) lookUpName(caller Caller, name Name) (*fakeInode, error) {
	var node tree.Node
	if err := k.send(func() (err error) {
		node, err = k.table.LookupName(k.ctx, name.Directory, name.Name, func() (tree.Node, error) {
			location, err := k.namespace.Resolve(k.ctx, caller.Credentials, name.Path, false)
			return location.Node, err
		})
		return err
	}); err != nil {
		return nil, err
	}
	if !node.Exists() {
		return nil, errkind.NotFound
	}
	return k.attachInode(caller, name, node)
}

// repeatIfStale repeats a system call that takes a path once after ESTALE.
func repeatIfStale(attempt func() error) error {
	err := attempt()
	if errors.Is(err, ErrRepeatOpen) || errkind.Of(err) == errkind.Stale {
		err = attempt()
	}
	if errors.Is(err, ErrRepeatOpen) {
		return errkind.Stale.Errorf("both attempts failed: %w", err)
	}
	return err
}

func (k *fakeKernel) newNameGetter(inode *fakeInode) func() Name {
	return func() Name {
		k.mu.Lock()
		defer k.mu.Unlock()
		return inode.name
	}
}

// openFile creates the file if intent.IsNew is set and the name is unused.
func (k *fakeKernel) openFile(caller Caller, name Name, intent Intent) (opened *description, err error) {
	mayCreate := intent.IsNew
	err = repeatIfStale(func() error {
		open := func(inode *fakeInode, readCurrent func() (tree.Node, error)) (_ *Handle, err error) {
			opened = &description{kernel: k, inode: inode, intent: intent}
			opened.handle, err = inode.file.Open(k.ctx, caller, intent, k.newNameGetter(inode), readCurrent)
			return opened.handle, err
		}
		inode, err := k.lookUpName(caller, name)
		switch intent.IsNew = mayCreate && errkind.Of(err) == errkind.NotFound; {
		case intent.IsNew:
			return k.send(func() error {
				return k.table.CreateAndOpen(k.ctx, caller, name, 0o666, 0, intent, func(created tree.Node) (*Handle, error) {
					k.mu.Lock()
					inode, err := k.attachInode(caller, name, created)
					if k.mu.Unlock(); err != nil {
						return nil, err
					}
					return open(inode, func() (tree.Node, error) { return created, nil })
				})
			})
		case err != nil:
			return err
		case intent.IsExclusive:
			return errkind.Exists
		}
		return k.send(func() error {
			_, err := open(inode, func() (tree.Node, error) { return k.table.loadCommitted(k.ctx, inode.file.GetIdentity()) })
			return err
		})
	})
	if err != nil {
		return nil, err
	}
	inode := opened.inode
	if intent.Truncates {
		inode.size = 0
		inode.discardPages(0)
		inode.invalidateAttributes()
	} else if opened.handle.Caching != KeepPages {
		k.dropPages(inode, 0)
	}
	k.lastID++
	opened.id, inode.descriptions = k.lastID, append(inode.descriptions, opened)
	k.processes[caller.ProcessID].addDescriptor(opened)
	return opened, nil
}

func (p *fakeProcess) addDescriptor(added *description) {
	p.descriptors = append(p.descriptors, added)
	added.descriptorCount++
}

func (d *description) sendRead(index, count int) (pages []writeID, err error) {
	k := d.kernel
	err = k.send(func() error {
		parts, err := d.handle.Read(k.ctx, make([]byte, k.getBytes(count)), k.getBytes(index), count*k.pageSize, nil)
		pages = decodePages(slices.Concat(parts...), k.pageSize)
		return err
	})
	return pages, err
}

// readPage fails with errkind.NotFound at the end of the file.
func (d *description) readPage(index int) (writeID, error) {
	inode, isCached := d.inode, d.handle.Caching != BypassPages
	if isCached {
		if err := d.refreshAttributes(true); err != nil {
			return 0, err
		}
		if index >= inode.size {
			return 0, errkind.NotFound
		}
		if write, isPresent := inode.pages[index]; isPresent {
			return write, nil
		}
	}
	invalidationCount := inode.invalidationCount
	pages, err := d.sendRead(index, 1)
	if err != nil {
		return 0, err
	}
	if len(pages) == 0 {
		return 0, errkind.NotFound
	}
	if isCached && invalidationCount == inode.invalidationCount {
		inode.pages[index] = pages[0]
	}
	return pages[0], nil
}

// getWriteIndex returns the index of the next write(2). The kernel appends at its cached size.
func (d *description) getWriteIndex() int {
	if d.intent.Appends {
		return d.inode.size
	}
	return d.offset
}

func (d *description) writePage(caller Caller, write writeID) error {
	k, inode, index, mode := d.kernel, d.inode, d.getWriteIndex(), WriteAtOffset
	if d.intent.Appends {
		mode = WriteAppending
	}
	k.writeBack(inode, index)
	if delete(inode.pages, index); d.handle.Caching != BypassPages {
		inode.pages[index] = write
	}
	err := k.send(func() error {
		return d.handle.Write(k.ctx, caller, encodePage(write, k.pageSize), k.getBytes(index), mode)
	})
	if inode.invalidateAttributes(); err != nil {
		delete(inode.pages, index)
		return err
	}
	d.offset, inode.size = index+1, max(inode.size, index+1)
	return nil
}

// writeMappedPage dirties a page that is inside the file.
func (d *description) writeMappedPage(index int, write writeID) {
	inode := d.inode
	inode.mappings = appendMissing(inode.mappings, d)
	inode.pages[index], inode.dirtyPages[index] = write, write
}

func (d *description) truncateFile(caller Caller, size int) error {
	k, inode := d.kernel, d.inode
	k.writeBack(inode, 0)
	err := k.send(func() error { return d.handle.Truncate(k.ctx, caller, k.getBytes(size)) })
	if err == nil {
		k.setAttributes(inode, d.handle.GetState())
	}
	return err
}

func (d *description) syncFile(caller Caller) error {
	d.kernel.writeBack(d.inode, 0)
	return d.kernel.send(func() error { return d.handle.Sync(d.kernel.ctx, caller) })
}

func (d *description) setLock(caller Caller, lock filelock.Lock) error {
	ctx := d.kernel.ctx
	if lock.Owner = uint64(caller.ProcessID); lock.IsFlock {
		lock.Owner = 1<<32 | uint64(d.id)
	}
	return d.kernel.send(func() error {
		if lock.Type == filelock.Unlock {
			return d.handle.Unlock(ctx, caller, lock)
		}
		request, err := d.handle.BeginLock(ctx, caller, lock)
		if err == nil {
			err = request.Try(ctx)
		}
		if err == nil {
			err = request.Finish(ctx)
		}
		return err
	})
}

// closeDescriptor leaves the release of the description to releaseDescription.
func (d *description) closeDescriptor(caller Caller) (err error) {
	k := d.kernel
	closer := k.processes[caller.ProcessID]
	index := slices.Index(closer.descriptors, d)
	closer.descriptors = slices.Delete(closer.descriptors, index, index+1)
	if d.isOrphaned {
		return errDisconnected
	}
	k.writeBack(d.inode, 0)
	err = k.send(func() error { return d.handle.Close(k.ctx, caller, uint64(caller.ProcessID)) })
	if d.descriptorCount--; d.descriptorCount == 0 {
		d.inode.mappings = deleteValue(d.inode.mappings, d)
		k.pendingReleases = append(k.pendingReleases, d)
	}
	return err
}

func (d *description) releaseDescription() error {
	k := d.kernel
	k.pendingReleases, d.inode.descriptions = deleteValue(k.pendingReleases, d), deleteValue(d.inode.descriptions, d)
	return k.send(func() error { return d.handle.Release(k.ctx) })
}

func (k *fakeKernel) truncateName(caller Caller, name Name, size int) (inode *fakeInode, err error) {
	err = repeatIfStale(func() error {
		if inode, err = k.lookUpName(caller, name); err != nil {
			return err
		}
		k.writeBack(inode, 0)
		var state State
		if err := k.send(func() (err error) {
			state, err = inode.file.TruncateByName(k.ctx, caller, k.getBytes(size), k.newNameGetter(inode))
			return err
		}); err != nil {
			return err
		}
		k.setAttributes(inode, state)
		return nil
	})
	return inode, err
}

// changeName looks up name, and sends request for its inode.
func (k *fakeKernel) changeName(caller Caller, name Name, request func(*File) error) error {
	return repeatIfStale(func() error {
		inode, err := k.lookUpName(caller, name)
		if err != nil {
			return err
		}
		return k.send(func() error { return request(inode.file) })
	})
}

func (k *fakeKernel) renameFile(caller Caller, source, target Name) error {
	return repeatIfStale(func() error {
		moved, err := k.lookUpName(caller, source)
		if err != nil {
			return err
		}
		var replaced id.Identity
		if inode, err := k.lookUpName(caller, target); err == nil {
			replaced = inode.file.GetIdentity()
		}
		if replaced == moved.file.GetIdentity() {
			return nil
		}
		if err := k.send(func() error {
			return k.table.Rename(k.ctx, caller, source, target, moved.file.GetIdentity(), replaced, namespace.RenameReplace)
		}); err != nil {
			return err
		}
		for _, inode := range k.inodes {
			if inode.name == source && inode.file.GetIdentity() == moved.file.GetIdentity() {
				inode.name = target
			}
		}
		return nil
	})
}

// forgetInodes drops the inodes that are not open.
func (k *fakeKernel) forgetInodes() {
	for fileID, inode := range k.inodes {
		if len(inode.descriptions) == 0 {
			delete(k.inodes, fileID)
			_ = k.send(func() error { inode.file.Forget(inode.lookupCount); return nil })
		}
	}
}

// stopTable orphans every description, and frees what the end of the peer's process would.
func (k *fakeKernel) stopTable() error {
	err := k.send(func() error { return k.table.Stop(k.ctx) })
	for _, inode := range k.inodes {
		for _, orphaned := range inode.descriptions {
			orphaned.isOrphaned = true
			_ = k.send(func() error {
				inode.file.group.editMu.Lock()
				defer inode.file.group.editMu.Unlock()
				orphaned.handle.remove()
				return nil
			})
		}
	}
	k.inodes, k.pendingReleases = map[uint64]*fakeInode{}, nil
	return err
}
