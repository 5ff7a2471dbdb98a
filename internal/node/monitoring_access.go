package node

import (
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"os"

	"github.com/prometheus/procfs"
)

const (
	// firstLoginUID is the usual UID_MIN of login.defs. The accounts of packaged collectors are below it.
	firstLoginUID = 1000
	// maxSocketScanCount allows for scans that skip an entry while other sockets close.
	maxSocketScanCount = 3
)

// requireSystemAccount refuses login accounts, other than the node's own, everything but ReadyPath. A peer's counters and
// profiles show whether content was cached, and so confirm a guess of another user's file. Clients must be on this machine.
func requireSystemAccount(handler http.Handler, findUID func(*http.Request) (int, error)) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if request.URL.Path != ReadyPath {
			uid, err := findUID(request)
			if err == nil && uid >= firstLoginUID && uid != os.Geteuid() {
				err = fmt.Errorf("uid %d is neither below %d nor that of the peer", uid, firstLoginUID)
			}
			if err != nil {
				http.Error(response, err.Error()+"; a metrics_address that is not on loopback serves every user", http.StatusForbidden)
				return
			}
		}
		handler.ServeHTTP(response, request)
	}
}

// findClientUID returns the owner of the local socket that sent request.
func findClientUID(request *http.Request) (int, error) {
	client, err := netip.ParseAddrPort(request.RemoteAddr)
	if err != nil {
		return 0, err
	}
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return 0, err
	}
	server, _ := request.Context().Value(http.LocalAddrContextKey).(*net.TCPAddr)
	for range maxSocketScanCount {
		//nolint:staticcheck // The netlink replacement needs the optional kernel module tcp_diag.
		for _, listSockets := range []func() (procfs.NetTCP, error){proc.NetTCP, proc.NetTCP6} {
			sockets, _ := listSockets() // A kernel without IPv6 has no table for it.
			for _, socket := range sockets {
				// A socket that its process has closed has no inode, and may show UID 0.
				if socket.Inode != 0 && socket.LocalPort == uint64(client.Port()) && socket.LocalAddr.Equal(client.Addr().AsSlice()) &&
					socket.RemPort == uint64(server.Port) && socket.RemAddr.Equal(server.IP) {
					return int(socket.UID), nil
				}
			}
		}
	}
	return 0, fmt.Errorf("no open socket in /proc/net/tcp or tcp6 has the client address %s", client)
}
