package fusechannel

import (
	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Stop makes the mount act like a dead one, except that the kernel can still write pages back. It stays mounted. The
// file system gets no further FLUSH or RELEASE, so a program that ends now publishes nothing.
func (c *Channel) Stop() { c.isStopping.Store(true) }

// findRefusal returns the error with which a request is answered in place of the file system, or fuse.OK.
func (c *Channel) findRefusal(header *fuse.InHeader) fuse.Status {
	switch header.Opcode {
	case opcodeInit, opcodeDestroy, opcodeForget, opcodeBatchForget, opcodeInterrupt, opcodeWrite:
		return fuse.OK
	}
	if c.isStopping.Load() {
		return fuse.Status(unix.ENOTCONN)
	}
	switch header.Opcode {
	case opcodeRead, opcodeFlush, opcodeFsync, opcodeRelease, opcodeReleaseDir:
		return fuse.OK // These need an open file, and the kernel sends some on no process's behalf.
	}
	if header.Pid == 0 { // The caller is outside the daemon's PID namespace, so its groups and its process are unknown.
		return fuse.EACCES
	}
	return fuse.OK
}
