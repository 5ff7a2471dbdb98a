package fuselimit

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"
)

const chunkSize = 1 << 20

// content is a file's bytes. Every chunk but the last has chunkSize bytes.
type content struct {
	size   uint64
	chunks [][]byte
}

func (c *content) appendData(data []byte) {
	for len(data) > 0 {
		if c.size%chunkSize == 0 {
			c.chunks = append(c.chunks, nil)
		}
		last := &c.chunks[len(c.chunks)-1]
		length := min(len(data), chunkSize-len(*last))
		*last, data = append(*last, data[:length]...), data[length:]
		c.size += uint64(length)
	}
}

func (f *fileSystem) addHandle(value any) uint64 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	f.lastID++
	f.handles.Store(f.lastID, value)
	return f.lastID
}

func (f *fileSystem) Create(cancel <-chan struct{}, input *fuse.CreateIn, name string, out *fuse.CreateOut) fuse.Status {
	if status := f.createNode(input.NodeId, name, syscall.S_IFREG, &out.EntryOut); !status.Ok() {
		return status
	}
	return f.Open(cancel, &fuse.OpenIn{Flags: input.Flags}, &out.OpenOut)
}

// Open gives a writer the file's next version, and keeps its writes out of the current version's page cache.
func (f *fileSystem) Open(_ <-chan struct{}, input *fuse.OpenIn, out *fuse.OpenOut) fuse.Status {
	if input.Flags&syscall.O_ACCMODE == syscall.O_RDONLY {
		out.OpenFlags = fuse.FOPEN_KEEP_CACHE | fuse.FOPEN_NOFLUSH
	} else {
		out.OpenFlags, out.Fh = fuse.FOPEN_DIRECT_IO, f.addHandle(&node{mode: syscall.S_IFREG})
	}
	return fuse.OK
}

func (f *fileSystem) Read(_ <-chan struct{}, input *fuse.ReadIn, _ []byte) (fuse.ReadResult, fuse.Status) {
	n := f.getNode(input.NodeId)
	var parts [][]byte
	for offset, end := input.Offset, min(input.Offset+uint64(input.Size), n.size); offset < end; {
		part := n.chunks[offset/chunkSize][offset%chunkSize:]
		part = part[:min(uint64(len(part)), end-offset)]
		parts, offset = append(parts, part), offset+uint64(len(part))
	}
	return fuse.ReadResultVector(parts), fuse.OK
}

// Write relies on the kernel's inode lock to serialize the writes of one handle.
func (f *fileSystem) Write(_ <-chan struct{}, input *fuse.WriteIn, data []byte) (uint32, fuse.Status) {
	next, isOpen := f.handles.Load(input.Fh)
	if !isOpen || input.Offset != next.(*node).size {
		return 0, fuse.ENOTSUP
	}
	next.(*node).appendData(data)
	return uint32(len(data)), fuse.OK
}

// Flush makes a writer's version the current one.
func (f *fileSystem) Flush(_ <-chan struct{}, input *fuse.FlushIn) fuse.Status {
	if next, isOpen := f.handles.LoadAndDelete(input.Fh); isOpen {
		f.mutex.Lock()
		defer f.mutex.Unlock()
		previous := f.getNode(input.NodeId)
		f.registerNodeLocked(next.(*node))
		f.linkNodeLocked(next.(*node), previous.parent, previous.name)
	}
	return fuse.OK
}
