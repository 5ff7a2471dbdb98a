package process

import (
	"os"
	"strconv"
	"strings"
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
