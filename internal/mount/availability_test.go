package mount

import (
	"os"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testenv"
)

func TestCheckAvailableRefusesRootWithoutTheMountCapability(t *testing.T) {
	if err := CheckAvailable(); err != nil || os.Geteuid() != 0 {
		testenv.SkipMissing(t, "the test needs root and FUSE: %v", err)
	}
	runtime.LockOSThread() // Capabilities belong to the thread, which ends with this goroutine.
	header := unix.CapUserHeader{Version: unix.LINUX_CAPABILITY_VERSION_3}
	var capabilities [2]unix.CapUserData
	require.NoError(t, unix.Capget(&header, &capabilities[0]))
	capabilities[0].Effective &^= 1 << unix.CAP_SYS_ADMIN
	require.NoError(t, unix.Capset(&header, &capabilities[0]))
	require.ErrorContains(t, CheckAvailable(), "CAP_SYS_ADMIN")
}

func TestCheckKernelRelease(t *testing.T) {
	for _, release := range []string{"5.14.0-427.el9.x86_64", "6.1.0-18-amd64", "10.0"} {
		require.NoError(t, checkKernelRelease(release))
	}
	for _, release := range []string{"5.13.19", "5.4.0-150-generic", "4.18.0-553.el8_10.x86_64", ""} {
		require.ErrorContains(t, checkKernelRelease(release), "Linux 5.14 or later")
	}
}
