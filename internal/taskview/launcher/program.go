//go:build amd64 || arm64

package launcher

import "golang.org/x/sys/unix"

// The assembly uses these, through go_asm.h.
//
//nolint:unused // The linter reads no assembly.
const (
	setNoNewPrivileges    = unix.PR_SET_NO_NEW_PRIVS
	socketFamily          = unix.AF_UNIX
	socketType            = unix.SOCK_SEQPACKET | unix.SOCK_CLOEXEC
	socketLevel           = unix.SOL_SOCKET
	peerCredentialsOption = unix.SO_PEERCRED
	mountNamespaceFlag    = unix.CLONE_NEWNS
	sendFlags             = unix.MSG_NOSIGNAL
	failureExitCode       = 126
)

func runLauncher() //nolint:unused // codeAddress refers to it.
