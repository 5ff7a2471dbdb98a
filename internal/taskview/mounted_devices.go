package taskview

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/pumalo/pumalo/internal/process"
)

// maxScanPassCount bounds the listings of /proc with which a scan follows processes that fork and exit.
const maxScanPassCount = 8

// getDevice returns the device of a mount, as mountinfo has it.
func getDevice(mount *os.File) (string, error) {
	status, err := readMountStatus(mount)
	return fmt.Sprintf("%d:%d", status.Dev_major, status.Dev_minor), err
}

// deviceScan is the state of listMountedDevices.
type deviceScan struct{ devices, namespaces map[string]bool }

// listMountedDevices returns the devices that are mounted in the mount namespace of any process. It finds the copies of a
// mount, which have no mark.
func listMountedDevices() map[string]bool {
	scan, isVisited := deviceScan{make(map[string]bool), make(map[string]bool)}, make(map[uint32]bool)
	for pass, isComplete := 0, false; pass < maxScanPassCount && !isComplete; pass++ {
		isComplete = true
		for _, processID := range process.ListIDs() {
			if !isVisited[processID] && !scan.addProcess(processID) {
				isComplete = false // It may have left a child that the listing lacks, as a daemon does.
			}
			isVisited[processID] = true
		}
	}
	return scan.devices
}

// addProcess returns false if the process has exited.
func (s deviceScan) addProcess(processID uint32) bool {
	directory := fmt.Sprint("/proc/", processID)
	namespace, linkErr := os.Readlink(directory + "/ns/mnt") // Unlike mountinfo, it needs permission to trace the process.
	if s.namespaces[namespace] || errors.Is(linkErr, os.ErrNotExist) {
		return linkErr == nil
	}
	text, err := os.ReadFile(directory + "/mountinfo")
	s.namespaces[namespace] = linkErr == nil && err == nil
	for line := range strings.Lines(string(text)) {
		if fields := strings.SplitN(line, " ", 4); len(fields) == 4 {
			s.devices[fields[2]] = true
		}
	}
	return err == nil
}
