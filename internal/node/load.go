package node

import (
	"runtime"

	"golang.org/x/sys/unix"
)

// getLoadPerCore returns the load average of the last minute, divided by the number of cores.
func getLoadPerCore() float32 {
	var status unix.Sysinfo_t
	_ = unix.Sysinfo(&status) // It fails only for an invalid address.
	return float32(status.Loads[0]) / (1 << unix.SI_LOAD_SHIFT) / float32(runtime.NumCPU())
}
