package rpc

import (
	"fmt"
	"slices"
	"sync"
	"syscall"
)

// maxConnectionsPerUser leaves most of maxAcceptedConnections to the other users of a LocalServer.
const maxConnectionsPerUser = maxAcceptedConnections / 4

// userConnections is safe for concurrent use.
type userConnections struct {
	mu    sync.Mutex
	byUID map[uint32][]syscall.RawConn // including closed ones, until the limit is reached
}

// admitConnection fails if an ordinary user has maxConnectionsPerUser open connections.
func (u *userConnections) admitConnection(uid uint32, connection syscall.RawConn) error {
	if uid == 0 {
		return nil
	}
	u.mu.Lock()
	defer u.mu.Unlock()
	if u.byUID == nil {
		u.byUID = map[uint32][]syscall.RawConn{}
	}
	if len(u.byUID[uid]) == maxConnectionsPerUser {
		u.byUID[uid] = slices.DeleteFunc(u.byUID[uid], func(known syscall.RawConn) bool { return known.Control(func(uintptr) {}) != nil })
	}
	if len(u.byUID[uid]) == maxConnectionsPerUser {
		return fmt.Errorf("uid %d has %d connections, which is the limit", uid, maxConnectionsPerUser)
	}
	u.byUID[uid] = append(u.byUID[uid], connection)
	return nil
}
