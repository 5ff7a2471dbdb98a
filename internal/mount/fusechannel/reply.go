package fusechannel

import (
	"errors"
	"runtime"
	"slices"
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// statusReplied is no errno. It marks a request whose reply has already been sent.
const statusReplied = fuse.Status(1 << 20)

// getBytes returns the memory of a protocol structure.
func getBytes[T any](value *T) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value))
}

// writeMessage sends header, whose length it sets, and parts in one system call.
func (c *Channel) writeMessage(header fuse.OutHeader, parts ...[]byte) error {
	if header.Unique != 0 {
		c.gate.waitWhileFrozen()
	}
	parts = append([][]byte{getBytes(&header)}, parts...)
	for _, part := range parts {
		header.Length += uint32(len(part))
	}
	_, err := unix.Writev(c.device, parts)
	return err
}

// logReplyError ignores the errors of a request that was aborted, as on unmount.
func (c *Channel) logReplyError(opcode uint32, err error) {
	if err != nil && !errors.Is(err, unix.ENOENT) && !errors.Is(err, unix.ENODEV) {
		c.options.Logger.Printf("reply to FUSE opcode %d: %v", opcode, err)
	}
}

// adapter answers the requests that concern the channel.
type adapter struct {
	fuse.RawFileSystem
	channel *Channel
}

// GetAttr answers the permission check of disablePollRequests, so that mounting does not wait for the file system.
func (r adapter) GetAttr(interrupt <-chan struct{}, input *fuse.GetAttrIn, out *fuse.AttrOut) fuse.Status {
	if input.Pid == 0 || input.Pid != r.channel.mountingThreadID.Load() {
		return r.RawFileSystem.GetAttr(interrupt, input, out)
	}
	out.Attr = fuse.Attr{Ino: fuse.FUSE_ROOT_ID, Mode: unix.S_IFDIR | 0o111, Nlink: 1}
	return fuse.OK
}

// GetXAttr answers the query for the root's ACL in that check.
func (r adapter) GetXAttr(interrupt <-chan struct{}, header *fuse.InHeader, name string, buffer []byte) (uint32, fuse.Status) {
	if header.Pid == 0 || header.Pid != r.channel.mountingThreadID.Load() {
		return r.RawFileSystem.GetXAttr(interrupt, header, name, buffer)
	}
	return 0, fuse.ENOATTR
}

// Read sends a fuse.ReadResultVector from its own memory, which fuse.ProtocolServer would first copy.
func (r adapter) Read(interrupt <-chan struct{}, input *fuse.ReadIn, buffer []byte) (fuse.ReadResult, fuse.Status) {
	result, status := r.RawFileSystem.Read(interrupt, input, buffer)
	vector, isVector := result.(interface {
		Slices() ([][]byte, fuse.Status)
	})
	if !isVector || !status.Ok() {
		return result, status
	}
	defer result.Done()
	parts, status := vector.Slices()
	if !status.Ok() {
		return nil, status
	}
	if r.channel.Journal != nil {
		touchPages(parts)
	}
	reply := fuse.OutHeader{Length: uint32(unsafe.Sizeof(fuse.OutHeader{})) + uint32(result.Size()), Unique: input.Unique}
	message := appendVector(appendVector(make([]unix.Iovec, 0, 1+len(parts)), getBytes(&reply)), parts...)
	r.channel.logReplyError(input.Opcode, r.channel.writeReply(&input.InHeader, message))
	return nil, statusReplied
}

func (c *Channel) sendNotification(code int32, parts ...[]byte) fuse.Status {
	c.deviceMutex.RLock()
	defer c.deviceMutex.RUnlock()
	return fuse.ToStatus(c.writeMessage(fuse.OutHeader{Status: -code}, parts...))
}

// sendBlockingNotification is for one that can wait for other requests. The keeper sends it, so that this process can end meanwhile.
func (c *Channel) sendBlockingNotification(code int32, parts ...[]byte) fuse.Status {
	if kept := c.kept.Load(); kept != nil {
		payload := slices.Concat(parts...)
		header := fuse.OutHeader{Length: uint32(unsafe.Sizeof(fuse.OutHeader{})) + uint32(len(payload)), Status: -code}
		if errno, isSent := kept.SendNotification(slices.Concat(getBytes(&header), payload)); isSent {
			return fuse.Status(errno)
		}
	}
	return c.sendNotification(code, parts...)
}

// ResetInode is InodeNotify for all pages of an inode that has no open file, so that none can be locked.
func (c *Channel) ResetInode(nodeID uint64) fuse.Status {
	c.EnsureReader()
	return c.sendNotification(fuse.NOTIFY_INVAL_INODE, getBytes(&fuse.NotifyInvalInodeOut{Ino: nodeID}))
}

// InodeNotify drops the kernel's attributes of an inode, and its pages from offset on unless offset is negative.
// A length of zero means all of them.
func (c *Channel) InodeNotify(nodeID uint64, offset, length int64) fuse.Status {
	notification := getBytes(&fuse.NotifyInvalInodeOut{Ino: nodeID, Off: offset, Length: length})
	if offset < 0 {
		return c.sendNotification(fuse.NOTIFY_INVAL_INODE, notification)
	}
	c.EnsureReader() // A page stays locked until its READ or WRITE is answered.
	return c.sendBlockingNotification(fuse.NOTIFY_INVAL_INODE, notification)
}

// EntryNotify drops the kernel's entry of name in a directory. It waits for the lookups in that directory.
func (c *Channel) EntryNotify(parentID uint64, name string) fuse.Status {
	return c.sendBlockingNotification(fuse.NOTIFY_INVAL_ENTRY, getBytes(&fuse.NotifyInvalEntryOut{Parent: parentID, NameLen: uint32(len(name))}), append([]byte(name), 0))
}

// PruneNotify makes the kernel forget those of the inodes that are not in use, with their pages. It fails before Linux 6.18.
func (c *Channel) PruneNotify(nodeIDs []uint64) fuse.Status {
	list := unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(nodeIDs))), len(nodeIDs)*int(unsafe.Sizeof(nodeIDs[0])))
	return c.sendNotification(fuse.NOTIFY_PRUNE, getBytes(&fuse.NotifyPruneOut{Count: uint32(len(nodeIDs))}), list)
}

// InodeNotifyStoreCache copies data, of at most MaxTransferBytes, into the kernel's pages of an inode. None of them may be locked.
func (c *Channel) InodeNotifyStoreCache(nodeID uint64, offset int64, data []byte) fuse.Status {
	return c.sendNotification(fuse.NOTIFY_STORE_CACHE, getBytes(&fuse.NotifyStoreOut{Nodeid: nodeID, Offset: uint64(offset), Size: uint32(len(data))}), data)
}

// StoreLastByte is InodeNotifyStoreCache for the last byte of a file of size bytes, whose page may be locked.
func (c *Channel) StoreLastByte(nodeID uint64, size int64, value byte) fuse.Status {
	return c.sendBlockingNotification(fuse.NOTIFY_STORE_CACHE, getBytes(&fuse.NotifyStoreOut{Nodeid: nodeID, Offset: uint64(size - 1), Size: 1}), []byte{value})
}

// touchPages makes the pages of a reply resident. If this process is killed while the kernel faults on one, the READ fails.
func touchPages(parts [][]byte) {
	const minPageSize = 4096
	var sum byte
	for _, part := range parts {
		for offset := 0; offset < len(part)+minPageSize-1 && len(part) > 0; offset += minPageSize {
			sum += part[min(offset, len(part)-1)]
		}
	}
	runtime.KeepAlive(sum)
}
