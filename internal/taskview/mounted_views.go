package taskview

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/pumalo/pumalo/internal/mounttable"
	"github.com/pumalo/pumalo/internal/process"
)

// maxScanPassCount bounds the listings of /proc with which a scan follows processes that fork and exit.
const maxScanPassCount = 8

// getViewID returns the viewID of mounttable.SplitViewRoot for a mount whose root is directory.
func getViewID(mount *os.File, directory string) (string, error) {
	status, err := readMountStatus(mount)
	viewID, _ := mounttable.SplitViewRoot(fmt.Sprintf("%d:%d", status.Dev_major, status.Dev_minor), directory)
	return viewID, err
}

// viewScan is the state of listMountedViews.
type viewScan struct{ viewIDs, namespaces map[string]bool }

// listMountedViews returns the IDs of the views that are mounted in the mount namespace of any process. It finds the copies of a
// mount, which have no mark.
func listMountedViews() map[string]bool {
	scan, isVisited := viewScan{make(map[string]bool), make(map[string]bool)}, make(map[uint32]bool)
	for pass, isComplete := 0, false; pass < maxScanPassCount && !isComplete; pass++ {
		isComplete = true
		for _, processID := range process.ListIDs() {
			if !isVisited[processID] && !scan.addProcess(processID) {
				isComplete = false // It may have left a child that the listing lacks, as a daemon does.
			}
			isVisited[processID] = true
		}
	}
	return scan.viewIDs
}

// addProcess returns false if the process has exited.
func (s viewScan) addProcess(processID uint32) bool {
	directory := fmt.Sprint("/proc/", processID)
	namespace, linkErr := os.Readlink(directory + "/ns/mnt") // Unlike mountinfo, it needs permission to trace the process.
	if s.namespaces[namespace] || errors.Is(linkErr, os.ErrNotExist) {
		return linkErr == nil
	}
	text, err := os.ReadFile(directory + "/mountinfo")
	s.namespaces[namespace] = linkErr == nil && err == nil
	for line := range strings.Lines(string(text)) {
		if fields := strings.SplitN(line, " ", 5); len(fields) == 5 {
			if viewID, _ := mounttable.SplitViewRoot(fields[2], fields[3]); viewID != "" {
				s.viewIDs[viewID] = true
			}
		}
	}
	return err == nil
}
