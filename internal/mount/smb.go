package mount

import (
	"encoding/binary"
	"io/fs"
	"maps"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/pumalo/pumalo/internal/namespace"
	"github.com/pumalo/pumalo/internal/openfile"
	"github.com/pumalo/pumalo/internal/process"
)

// Samba starts one smbd for each connection, and that may serve several users. Package openfile instead sees one process for
// each user and client address, so that its bases outlive a reconnect. See journal/samba.md.

// smbClientLifetime is how long the bases of an idle SMB client are kept.
const smbClientLifetime = 7 * 24 * time.Hour

// smbRequestTimeout is the time after a client's last data from which a close may not be the client's request.
const smbRequestTimeout = time.Second

// smbServer is one smbd process.
type smbServer struct {
	connection process.Connection
	clientIDs  map[uint32]bool
	// lastUser made the last request that was not root's.
	lastUser openfile.Caller
}

// smbTable relates smbd processes to their clients. Its zero value is empty, and it is safe for concurrent use.
type smbTable struct {
	mu      sync.Mutex
	servers map[uint32]*smbServer // by process ID
	// lastRequestTimes is indexed by client ID.
	lastRequestTimes map[uint32]time.Time
}

// getClient returns the client for which an smbd makes a request. Its ID is the same in each run of the peer. A helper program
// that an smbd has forked stays itself, as does another program with its name.
func (t *smbTable) getClient(caller openfile.Caller) openfile.Caller {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.servers[caller.ProcessID] == nil && (t.isForkLocked(caller.ProcessID) || process.RunsOtherProgram(caller.ProcessID)) {
		return caller
	}
	server, _ := t.loadServerLocked(caller.ProcessID)
	key := binary.LittleEndian.AppendUint32(server.connection.RemoteAddress.AsSlice(), caller.Credentials.UID)
	if caller.ProcessID = uint32(xxhash.Sum64(key)) | openfile.SMBClientFlag; !caller.Credentials.IsRoot() {
		server.lastUser = caller
	}
	server.clientIDs[caller.ProcessID] = true
	t.recordRequestLocked(caller.ProcessID)
	return caller
}

// getTimeSetter returns the author of attributes. smbd becomes root to set the times of a file that its user can write and does
// not own, also after an ordinary write. That change is the user's, and needs only write permission.
func (r *request) getTimeSetter(attributes namespace.Attributes) (openfile.Caller, namespace.Attributes) {
	caller, t := r.getCaller(), &r.fs.smbClients
	if !openfile.IsSMBClient(caller.ProcessID) || !caller.Credentials.IsRoot() || attributes.Mode != nil || attributes.UID != nil || attributes.GID != nil {
		return caller, attributes
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if server := t.servers[r.GetThread().ProcessID]; server != nil && server.lastUser.Credentials != nil {
		caller.ProcessID, caller.Credentials, attributes.TimesArePresent = server.lastUser.ProcessID, server.lastUser.Credentials, true
	}
	return caller, attributes
}

// getCloser returns the caller of a close. smbd closes the files of a share or session that its client has ended as root, and
// those of a session that a reconnect has replaced while their connection is idle.
func (r *request) getCloser() openfile.Caller {
	caller, t := r.getCaller(), &r.fs.smbClients
	if !openfile.IsSMBClient(caller.ProcessID) {
		return caller
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if server := t.servers[r.GetThread().ProcessID]; server != nil {
		idleTime, _ := server.connection.ReadIdleTime() // WasKilled reports an smbd without a connection.
		caller.MayBeInterrupted = (caller.Credentials.IsRoot() && server.lastUser.Credentials != nil) || idleTime >= smbRequestTimeout
	}
	return caller
}

// isForkLocked does not read the descriptors of processID, which blocks during its execve.
func (t *smbTable) isForkLocked(processID uint32) bool {
	status, _ := process.ReadStatus(processID)
	parent := t.servers[status.ParentID]
	return parent != nil && parent.connection.RemoteAddress.IsValid()
}

func (t *smbTable) recordRequestLocked(clientID uint32) {
	if t.lastRequestTimes == nil {
		t.lastRequestTimes = map[uint32]time.Time{}
	}
	t.lastRequestTimes[clientID] = time.Now()
}

// loadServerLocked reports isDisconnected only if the smbd provably has no connection.
func (t *smbTable) loadServerLocked(processID uint32) (server *smbServer, isDisconnected bool) {
	if server = t.servers[processID]; server != nil && server.connection.IsHeld() {
		return server, false
	}
	connection, err := process.FindAcceptedConnection(processID)
	isDisconnected = err == nil && connection == process.Connection{}
	if server == nil || connection != (process.Connection{}) {
		if t.servers == nil {
			t.servers = map[uint32]*smbServer{}
		}
		maps.DeleteFunc(t.servers, func(otherID uint32, _ *smbServer) bool { return !isSMBServer(otherID) })
		server = &smbServer{connection: connection, clientIDs: map[uint32]bool{}}
		t.servers[processID] = server
	}
	return server, isDisconnected
}

func isSMBServer(processID uint32) bool {
	status, _ := process.ReadStatus(processID)
	return status.IsSMBServer
}

// isDisconnected reports whether processID is an smbd that has lost its connection. That closes the socket before its client's files.
func (t *smbTable) isDisconnected(processID uint32) bool {
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.servers[processID] == nil || !isSMBServer(processID) {
		return false
	}
	_, isDisconnected := t.loadServerLocked(processID)
	return isDisconnected
}

// listServers returns the IDs of the smbd processes that have served clientID.
func (t *smbTable) listServers(clientID uint32) (processIDs []uint32) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for processID, server := range t.servers {
		if server.clientIDs[clientID] && isSMBServer(processID) {
			processIDs = append(processIDs, processID)
		}
	}
	return processIDs
}

// checkClient fails with fs.ErrNotExist once clientID has been idle for smbClientLifetime in this run of the peer.
func (t *smbTable) checkClient(clientID uint32) error {
	t.mu.Lock()
	defer t.mu.Unlock()
	if requestTime, isKnown := t.lastRequestTimes[clientID]; !isKnown {
		t.recordRequestLocked(clientID)
	} else if time.Since(requestTime) > smbClientLifetime {
		delete(t.lastRequestTimes, clientID)
		return fs.ErrNotExist
	}
	return nil
}
