// Package presence tells whether a peer has a keeper. It is separate from package keeper because `pumalo run` calls it
// before most packages are initialized.
package presence

import "golang.org/x/sys/unix"

// SocketSuffix is appended to the path of a peer's socket to give that of its keeper.
const SocketSuffix = ".keeper"

// IsExpectingPeer reports whether the peer at socketPath has a keeper, so that the absence of that peer is only a pause.
func IsExpectingPeer(socketPath string) bool {
	return unix.Access(socketPath+SocketSuffix, unix.F_OK) == nil
}
