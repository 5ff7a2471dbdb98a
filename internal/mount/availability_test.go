package mount

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"
)

func TestCheckAvailableRefusesRootWithoutTheMountCapability(t *testing.T) {
	if err := CheckAvailable(); err != nil || os.Geteuid() != 0 {
		t.Skipf("the test needs root and FUSE: %v", err)
	}
	runtime.LockOSThread() // Capabilities belong to the thread, which ends with this goroutine.
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var capabilities [2]unix.CapUserData
	require.NoError(t, unix.Capget(&header, &capabilities[0]))
	capabilities[0].Effective &^= 1 << unix.CAP_SYS_ADMIN
	require.NoError(t, unix.Capset(&header, &capabilities[0]))
	require.ErrorContains(t, CheckAvailable(), "CAP_SYS_ADMIN")
}
