package mount

import (
	"syscall"

	"github.com/hanwen/go-fuse/v2/fuse"

	"github.com/pumalo/pumalo/internal/mount/nodes"
	"github.com/pumalo/pumalo/internal/mounttable"
)

// Ioctl implements fuse.RawFileSystem. Most requests are the terminal probes that interpreters make on every file.
func (fs *fileSystem) Ioctl(interrupt <-chan struct{}, input *fuse.IoctlIn, _ []byte, _ *fuse.IoctlOut, _ []byte) fuse.Status {
	if input.Cmd != mounttable.TaskOutputIoctl {
		return fuse.Status(syscall.ENOTTY)
	}
	return fs.serveSave(interrupt, &input.InHeader, "ioctl", func(r *request) error {
		if r.Inode.Kind != nodes.CurrentFile {
			return syscall.ENOTTY
		}
		return r.countSave(input.Fh, func() error { return fs.files.Get(input.Fh).StartJobOutput(r, r.getCaller()) })
	})
}
