package process

import (
	"os"
	"strconv"
	"strings"

	"golang.org/x/sys/unix"
)

// IsRootOrSelf reports whether uid is root or this process's user. A user namespace that does not map root shows it as
// the overflow user, like every other user without a mapping.
func IsRootOrSelf(uid uint32) bool {
	if uid == 0 || int(uid) == os.Geteuid() {
		return true
	}
	mapping, _ := os.ReadFile("/proc/self/uid_map")
	overflowUID, _ := os.ReadFile("/proc/sys/kernel/overflowuid")
	isInitialNamespace := strings.Join(strings.Fields(string(mapping)), " ") == "0 0 4294967295"
	return !isInitialNamespace && strings.TrimSpace(string(overflowUID)) == strconv.FormatUint(uint64(uid), 10)
}

// MaySearchAnyDirectory reports whether the thread has a capability that overrides search permission, or cannot be examined.
func MaySearchAnyDirectory(threadID uint32) bool {
	var capabilities [2]unix.CapUserData
	err := unix.Capget(&unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3, Pid: int32(threadID)}, &capabilities[0])
	return err != nil || capabilities[0].Effective&(1<<unix.CAP_DAC_OVERRIDE|1<<unix.CAP_DAC_READ_SEARCH) != 0
}
