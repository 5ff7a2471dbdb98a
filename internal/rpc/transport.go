// Package rpc carries requests between nodes, and between local programs and their peer.
//
// Protocol code depends only on Transport, so the same code runs over TLS and over a simulated network.
package rpc

import (
	"context"
	"crypto/x509"
	"time"
)

// Role is the kind of party at the other end of a connection. Roles combine into a set with |.
type Role uint8

// The roles. RoleLocal is a process on a peer's Unix socket; a certificate names one of the others.
const (
	RoleRing Role = 1 << iota
	RolePeer
	RoleLocal
	RoleRingToken // holds a token that enrolls ring members
	RolePeerToken // holds a token that enrolls peers
)

// Method describes one remote procedure.
//
// IDs are part of the wire protocol. Each package owns a range, which docs/formats/wire-protocol.md lists.
type Method struct {
	ID   uint16
	Name string // for errors and metrics, such as "ring.Commit"

	// Callers is the set of roles that may call the method.
	Callers Role

	// MaxRequestSize limits the encoded request in bytes; zero means 64 KiB.
	MaxRequestSize int

	// Bulk marks a method with large requests or responses, which must not delay other methods. Bulk messages are
	// decoded without copying: their bytes and string fields alias the received frame.
	Bulk bool

	// Inline runs the handler on the connection's reader, in arrival order. The handler must not block.
	Inline bool

	// TriesInline lets a transport first run the handler on the connection's reader, which saves a thread's wake-up. If
	// IsInlineAttempt is true the handler must not block, and may return ErrWouldBlock, without effect, to be run again on a worker.
	TriesInline bool

	// AlwaysDials marks a method whose failure counts as evidence that a node is down. Other methods fail at once for a
	// moment after a failed dial, although the node may have started since.
	AlwaysDials bool
}

// Message is a protobuf message with vtprotobuf's generated methods.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
	UnmarshalVTUnsafe(data []byte) error
}

// Caller is the authenticated origin of a request.
type Caller struct {
	Name string // the node name in the certificate; empty for RoleLocal
	Role Role

	// Certificate is the caller's verified certificate, on a TLS connection.
	Certificate *x509.Certificate

	// UID, GID, Groups and PID are the peer credentials of a RoleLocal caller.
	UID, GID uint32
	Groups   []uint32
	PID      int32

	// Disconnected is closed when the connection that carried the request ends.
	Disconnected <-chan struct{}
}

// Handler answers one request. ctx carries the caller's deadline and cancellation. The handler owns request.
type Handler func(ctx context.Context, caller *Caller, request []byte) (Message, error)

// Transport sends and serves requests. It is safe for concurrent use.
type Transport interface {
	// Address returns the address at which other nodes reach this one.
	Address() string

	// Register installs the handler of method. It may be called while the transport is serving; until then,
	// callers of the method get errkind.Unavailable.
	Register(method *Method, handler Handler)

	// Call sends request to address and decodes the answer into response. It does not retain request after it
	// returns. A handler's error arrives with its kind and text. A transport failure wraps ErrTransport, and is
	// errkind.Unavailable if the request was certainly not delivered, else errkind.OutcomeUnknown.
	Call(ctx context.Context, address string, method *Method, request, response Message) error

	// Send queues a one-way request without blocking. Requests to one address arrive in order or are lost.
	// An error means that the request was dropped: the queue is full or the address is known to be unreachable.
	Send(address string, method *Method, request Message) error

	// GetLastReceiveTime returns when data last arrived from address on a connection that this node dialed, or the
	// zero time. It proves that the process there was running, and not that it can answer a request.
	GetLastReceiveTime(address string) time.Time
}
