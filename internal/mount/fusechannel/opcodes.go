package fusechannel

import (
	"unsafe"

	"github.com/hanwen/go-fuse/v2/fuse"
	"golang.org/x/sys/unix"
)

// Opcodes of include/uapi/linux/fuse.h, which go-fuse does not export.
const (
	opcodeLookup        = 1
	opcodeForget        = 2
	opcodeGetAttr       = 3
	opcodeSetAttr       = 4
	opcodeReadLink      = 5
	opcodeOpen          = 14
	opcodeRead          = 15
	opcodeWrite         = 16
	opcodeStatFs        = 17
	opcodeRelease       = 18
	opcodeFsync         = 20
	opcodeGetXAttr      = 22
	opcodeListXAttr     = 23
	opcodeFlush         = 25
	opcodeInit          = 26
	opcodeOpenDir       = 27
	opcodeReadDir       = 28
	opcodeReleaseDir    = 29
	opcodeFsyncDir      = 30
	opcodeGetLk         = 31
	opcodeSetLk         = 32
	opcodeSetLkw        = 33
	opcodeAccess        = 34
	opcodeInterrupt     = 36
	opcodeDestroy       = 38
	opcodeIoctl         = 39
	opcodePoll          = 40
	opcodeBatchForget   = 42
	opcodeFallocate     = 43
	opcodeReadDirPlus   = 44
	opcodeLseek         = 46
	opcodeCopyFileRange = 47
	opcodeSyncFs        = 50
	opcodeStatx         = 52
)

// isQuery reports a request that may be abandoned at any point, and repeated by the next process.
func isQuery(header *fuse.InHeader) bool {
	switch header.Opcode {
	case opcodeLookup, opcodeForget, opcodeGetAttr, opcodeReadLink, opcodeRead, opcodeStatFs, opcodeGetXAttr, opcodeListXAttr, opcodeOpenDir,
		opcodeReadDir, opcodeReleaseDir, opcodeFsyncDir, opcodeAccess, opcodeInterrupt, opcodeDestroy, opcodePoll, opcodeBatchForget,
		opcodeReadDirPlus, opcodeLseek, opcodeSyncFs, opcodeStatx:
		return true
	}
	return false
}

func getOpenFlags(header *fuse.InHeader) uint32 { return (*fuse.OpenIn)(unsafe.Pointer(header)).Flags }

func isOpenForReading(header *fuse.InHeader) bool {
	return header.Opcode == opcodeOpen && getOpenFlags(header)&(unix.O_ACCMODE|unix.O_TRUNC) == unix.O_RDONLY
}

// isRepeatable reports a request that has the same effect if the next process handles it again. For a close or a sync that
// is so because a file with lost writes fails them.
func isRepeatable(header *fuse.InHeader) bool {
	switch header.Opcode {
	case opcodeOpen:
		return getOpenFlags(header)&unix.O_TRUNC == 0
	case opcodeRelease, opcodeFsync, opcodeFlush, opcodeGetLk, opcodeSetLk, opcodeSetLkw, opcodeIoctl:
		return true
	}
	return isQuery(header)
}

// findWrittenHandle returns the handle through which a request changes the content of a file, or zero.
func findWrittenHandle(header *fuse.InHeader) (handleID uint64) {
	switch request := unsafe.Pointer(header); header.Opcode {
	case opcodeWrite:
		return (*fuse.WriteIn)(request).Fh
	case opcodeFallocate:
		return (*fuse.FallocateIn)(request).Fh
	case opcodeCopyFileRange:
		return (*fuse.CopyFileRangeIn)(request).FhOut
	case opcodeSetAttr:
		if input := (*fuse.SetAttrIn)(request); input.Valid&fuse.FATTR_SIZE != 0 {
			handleID, _ = input.GetFh()
		}
	}
	return handleID
}
