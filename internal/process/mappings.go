package process

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
)

// forkedWithoutExecFlag is the kernel's PF_FORKNOEXEC.
const forkedWithoutExecFlag = 0x40

// isInExecve reports that the process has replaced its memory and has not loaded its program yet. It closes its descriptors
// then, during which its stat and maps files block.
func isInExecve(processID uint32) (bool, error) {
	status, err := readFile(processID, "status")
	return findField(status, "VmExe") == "0 kB", err
}

// IsFork reports whether the process still runs the program of its parent. It does not block while that changes.
func IsFork(processID uint32) bool {
	if isReplaced, err := isInExecve(processID); err != nil || isReplaced {
		return false
	}
	fields, err := readStat(processID, "stat")
	return err == nil && fields[flagsIndex]&forkedWithoutExecFlag != 0
}

// ListSharedMappings returns the inode numbers of the files that the process maps with MAP_SHARED, on any file system. It can
// block while another of its threads unmaps a file, and fails for a process that is exiting.
func ListSharedMappings(processID uint32) ([]uint64, error) { return listMappings(processID, false) }

// IsMappedWritable reports whether any process has a writable shared mapping of a file with inodeNumber.
func IsMappedWritable(inodeNumber uint64) bool {
	return slices.ContainsFunc(ListIDs(), func(processID uint32) bool {
		mapped, _ := listMappings(processID, true)
		return slices.Contains(mapped, inodeNumber)
	})
}

func listMappings(processID uint32, mustBeWritable bool) (inodeNumbers []uint64, err error) {
	if isReplaced, err := isInExecve(processID); err != nil || isReplaced {
		return nil, err
	}
	text, err := readFile(processID, "maps")
	if err == nil && text == "" {
		return nil, fmt.Errorf("process %d has no memory", processID)
	}
	for line := range strings.Lines(text) {
		// The fields are the addresses, permissions, offset, device, inode number and path. Each thread adds two private mappings.
		_, rest, _ := strings.Cut(line, " ")
		if permissions, _, _ := strings.Cut(rest, " "); !strings.HasSuffix(permissions, "s") || mustBeWritable && !strings.Contains(permissions, "w") {
			continue
		}
		if fields := strings.Fields(line); len(fields) > 4 {
			inodeNumber, _ := strconv.ParseUint(fields[4], 10, 64)
			inodeNumbers = append(inodeNumbers, inodeNumber)
		}
	}
	return inodeNumbers, err
}
