package process

import (
	"errors"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/pumalo/pumalo/internal/testenv"
)

// requireProcessConnector skips the test in a container, and without the privilege to listen.
func requireProcessConnector(t *testing.T) {
	processNamespace, _ := os.Readlink("/proc/self/ns/pid")
	userNamespace, _ := os.Readlink("/proc/self/ns/user")
	connectors, _ := os.ReadFile("/proc/self/net/connector") // Only the host's network namespace has it.
	if processNamespace != InitialPIDNamespace || userNamespace != initialUserNamespace || !strings.Contains(string(connectors), "cn_proc") {
		testenv.SkipOptional(t, "the test needs the process connector, and the host's PID, user and network namespaces")
	}
	socket, err := unix.Socket(unix.AF_NETLINK, unix.SOCK_DGRAM|unix.SOCK_CLOEXEC, unix.NETLINK_CONNECTOR)
	if err == nil {
		err = errors.Join(unix.Bind(socket, &unix.SockaddrNetlink{Family: unix.AF_NETLINK, Groups: processConnectorID}), unix.Close(socket))
	}
	if err != nil {
		testenv.SkipOptional(t, "the test may not listen to the process connector: %v", err)
	}
}

func TestExitWatchReportsAKillWithoutAPidfd(t *testing.T) {
	requireProcessConnector(t)
	original := hasPidfdExitStatus
	hasPidfdExitStatus = func() bool { return false }
	defer func() { hasPidfdExitStatus = original }()
	for name, isKilled := range map[string]bool{"kill": true, "exit": false} {
		t.Run(name, func(t *testing.T) {
			child := exec.Command("sh", "-c", "read line")
			input, err := child.StdinPipe()
			require.NoError(t, err)
			require.NoError(t, child.Start())
			defer child.Process.Kill() //nolint:errcheck // The test normally ends it first.
			watch := WatchExit(uint32(child.Process.Pid))
			defer watch.Close()
			_ = unix.Close(watch.pidfd) // It may be -1.
			watch.pidfd = -1
			require.GreaterOrEqual(t, watch.connector, 0)

			require.Error(t, exec.Command("sh", "-c", "kill -KILL $$").Run()) // The filter must drop this exit.
			require.False(t, watch.WasKilled())
			if isKilled {
				require.NoError(t, child.Process.Kill())
			} else {
				require.NoError(t, input.Close())
			}
			require.Error(t, child.Wait())
			// On a busy host the event can take longer than exitEventTimeout.
			require.Eventually(t, func() bool {
				readyCount, _ := unix.Poll([]unix.PollFd{{Fd: int32(watch.connector), Events: unix.POLLIN}}, 0)
				return readyCount > 0
			}, time.Minute, time.Millisecond)
			require.Equal(t, isKilled, watch.WasKilled())
		})
	}
}
