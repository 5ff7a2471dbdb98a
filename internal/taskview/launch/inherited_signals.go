package launch

import (
	"bytes"
	"debug/elf"
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// Before any initializer, the Go runtime replaces the handlers of ignored signals and unblocks several signals. It has no
// interface for what the process inherited, but keeps that in two variables, which the program's symbol table locates.

const (
	signalCount    = 64
	defaultHandler = 0 // SIG_DFL
	ignoreHandler  = 1 // SIG_IGN

	handlersSymbol, maskSymbol = "runtime.fwdSig", "runtime.initSigmask"
)

// readInheritedSignals returns two sets, which have the bit n-1 for the signal n. It fails in a stripped program.
func readInheritedSignals() (ignored, blocked uint64, err error) {
	var handlers [1 + signalCount]uint64
	err = readVariables([]variable{
		{handlersSymbol, unsafe.Slice((*byte)(unsafe.Pointer(&handlers)), unsafe.Sizeof(handlers))},
		{maskSymbol, unsafe.Slice((*byte)(unsafe.Pointer(&blocked)), unsafe.Sizeof(blocked))},
	})
	for index, handler := range handlers[1:] {
		if handler == ignoreHandler {
			ignored |= 1 << index
		}
	}
	return ignored, blocked, err
}

// variable is a global variable of this program, and a buffer of its size.
type variable struct {
	name  string
	value []byte
}

// readVariables fills the buffers. File.Symbols would allocate each of the program's names, which takes longer than a task's start.
func readVariables(variables []variable) error {
	file, err := os.Open("/proc/self/exe")
	if err != nil {
		return err
	}
	defer file.Close()
	program, err := elf.NewFile(file)
	if err != nil {
		return err
	}
	symbols := program.SectionByType(elf.SHT_SYMTAB)
	if symbols == nil || program.Class != elf.ELFCLASS64 {
		return errors.New("the program has no 64-bit symbol table")
	}
	names := program.Sections[symbols.Link]
	length := max(symbols.Offset+symbols.Size, names.Offset+names.Size)
	image, err := unix.Mmap(int(file.Fd()), 0, int(length), unix.PROT_READ, unix.MAP_SHARED)
	if err != nil {
		return os.NewSyscallError("mmap", err)
	}
	defer func() { _ = unix.Munmap(image) }()
	table, foundCount := unsafe.Slice((*elf.Sym64)(unsafe.Pointer(&image[symbols.Offset])), symbols.Size/elf.Sym64Size), 0
	for index := len(table) - 1; index >= 0 && foundCount < len(variables); index-- { // Variables follow functions.
		symbol := &table[index]
		for _, v := range variables {
			if symbol.Size == uint64(len(v.value)) && bytes.HasPrefix(image[names.Offset+uint64(symbol.Name):], []byte(v.name+"\x00")) {
				copy(v.value, unsafe.Slice((*byte)(unsafe.Add(nil, symbol.Value+getLoadOffset(program))), len(v.value)))
				foundCount++
			}
		}
	}
	if foundCount < len(variables) {
		return errors.New("the program's symbol table lacks a variable of the runtime")
	}
	return nil
}

// getLoadOffset is zero unless the program is position-independent.
func getLoadOffset(program *elf.File) uint64 {
	const entryTag = 9 // AT_ENTRY
	vector, _ := unix.Auxv()
	for _, pair := range vector {
		if pair[0] == entryTag {
			return uint64(pair[1]) - program.Entry
		}
	}
	return 0
}
