package launcher

import (
	"debug/elf"
	"encoding/binary"
	"fmt"
	"runtime"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	// The image has a segment of code, and then one of data. segmentBytes is the largest page size.
	segmentBytes = 64 << 10
	imageAddress = 4 << 20
	dataAddress  = imageAddress + segmentBytes

	// nameLength is that of the peer's abstract socket address, with its leading NUL byte.
	nameLength    = 48
	addressLength = 2 + nameLength
)

// codeAddress is that of runLauncher, and nil on an architecture that has none.
var codeAddress unsafe.Pointer

// data is all the memory that the program uses, except for the stack's arguments. Pointers are addresses in its process.
type data struct {
	// message is a struct msghdr, vector its struct iovec, and the next four fields are its control message.
	message                                   [7]uint64
	vector                                    [2]uint64
	proofHeader                               unix.Cmsghdr
	proofProcessID, proofUserID, proofGroupID uint32

	listenerLength uint32
	// expectedListener is the first two fields of a struct ucred: the peer's process ID, and the user ID 0.
	expectedListener [2]uint32
	listener         unix.Ucred

	capabilityHeader   unix.CapUserHeader
	raisedCapabilities [2]unix.CapUserData
	noCapabilities     [2]unix.CapUserData

	address [addressLength]byte
	buffer  byte
}

// buildImage returns a static ELF executable that accepts only root's process processID, at the abstract address name.
func buildImage(name string, processID int) ([]byte, error) {
	machine, isSupported := map[string]elf.Machine{"amd64": elf.EM_X86_64, "arm64": elf.EM_AARCH64}[runtime.GOARCH]
	if !isSupported {
		return nil, fmt.Errorf("there is no launcher for the architecture %s", runtime.GOARCH)
	}
	d := data{
		proofHeader:        unix.Cmsghdr{Level: unix.SOL_SOCKET, Type: unix.SCM_CREDENTIALS},
		proofProcessID:     uint32(processID),
		listenerLength:     unix.SizeofUcred,
		expectedListener:   [2]uint32{uint32(processID), 0},
		capabilityHeader:   unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3},
		raisedCapabilities: [2]unix.CapUserData{{Effective: 1 << unix.CAP_SYS_ADMIN, Permitted: 1 << unix.CAP_SYS_ADMIN}},
	}
	proofLength := unix.CmsgLen(unix.SizeofUcred)
	d.proofHeader.SetLen(proofLength)
	d.vector = [2]uint64{dataAddress + uint64(unsafe.Offsetof(d.buffer)), 1}
	d.message = [7]uint64{2: dataAddress + uint64(unsafe.Offsetof(d.vector)), 3: 1,
		4: dataAddress + uint64(unsafe.Offsetof(d.proofHeader)), 5: uint64(proofLength)}
	binary.LittleEndian.PutUint16(d.address[:], unix.AF_UNIX)
	copy(d.address[3:], name[1:])

	const headerBytes, segmentHeaderBytes, dataBytes = unsafe.Sizeof(elf.Header64{}), unsafe.Sizeof(elf.Prog64{}), unsafe.Sizeof(d)
	segments := []elf.Prog64{
		{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_X), Vaddr: imageAddress,
			Filesz: segmentBytes, Memsz: segmentBytes, Align: segmentBytes},
		{Type: uint32(elf.PT_LOAD), Flags: uint32(elf.PF_R | elf.PF_W), Off: segmentBytes, Vaddr: dataAddress,
			Filesz: uint64(dataBytes), Memsz: uint64(dataBytes), Align: segmentBytes},
		{Type: uint32(elf.PT_GNU_STACK), Flags: uint32(elf.PF_R | elf.PF_W)},
	}
	header := elf.Header64{
		Ident: [elf.EI_NIDENT]byte{0x7f, 'E', 'L', 'F', byte(elf.ELFCLASS64), byte(elf.ELFDATA2LSB), byte(elf.EV_CURRENT)},
		Type:  uint16(elf.ET_EXEC), Machine: uint16(machine), Version: uint32(elf.EV_CURRENT), Ehsize: uint16(headerBytes),
		Phoff: uint64(headerBytes), Phentsize: uint16(segmentHeaderBytes), Phnum: uint16(len(segments)),
		Entry: imageAddress + uint64(headerBytes) + uint64(len(segments))*uint64(segmentHeaderBytes),
	}
	image, _ := binary.Append(nil, binary.LittleEndian, header) // Both types have a fixed size.
	image, _ = binary.Append(image, binary.LittleEndian, segments)
	image = append(image, getCode()...)
	image = append(image, make([]byte, segmentBytes-len(image))...)
	return append(image, unsafe.Slice((*byte)(unsafe.Pointer(&d)), dataBytes)...), nil
}

// getCode returns the machine code of runLauncher.
func getCode() []byte {
	start, length := uintptr(codeAddress), uintptr(0)
	for runtime.FuncForPC(start+length) != nil && runtime.FuncForPC(start+length).Entry() == start {
		length++
	}
	return unsafe.Slice((*byte)(codeAddress), length)
}
