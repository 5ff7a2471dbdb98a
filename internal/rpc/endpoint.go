package rpc

import (
	"cmp"
	"context"
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"log/slog"
	"net"
	"time"

	"github.com/prometheus/client_golang/prometheus"
)

// keepAlive lets the accepting side discover a vanished machine; the dialing side has SilenceTimeout.
var keepAlive = net.KeepAliveConfig{Enable: true, Idle: 2 * time.Minute, Interval: 15 * time.Second, Count: 4}

// Credentials prove this node's identity and check other nodes'.
type Credentials interface {
	// GetCertificate returns the current certificate. It is called for each handshake.
	GetCertificate() *tls.Certificate

	// VerifyChain returns the name and role in the first certificate, if the cluster's authority issued it and it has
	// neither expired nor been revoked.
	VerifyChain(chain []*x509.Certificate) (name string, role Role, err error)
}

// Config configures an Endpoint. Only Credentials is required.
type Config struct {
	ListenAddress     string // host:port; if empty, the endpoint only makes calls
	AdvertisedAddress string // default: the bound address
	Credentials       Credentials

	MaxConnections int           // dialed connections above which idle ones are closed; default 4,096
	IdleTimeout    time.Duration // after which a dialed connection is closed; default 5 minutes, and an hour for Bulk methods

	Logger  *slog.Logger
	Metrics prometheus.Registerer
}

// Endpoint is a Transport over TCP with mutual TLS 1.3.
type Endpoint struct {
	address     string
	credentials Credentials
	dialer      net.Dialer
	pool        connectionPool
	server      *server // nil without a ListenAddress
}

var _ Transport = (*Endpoint)(nil)

// Listen starts an Endpoint.
func Listen(config Config) (*Endpoint, error) {
	e := &Endpoint{address: config.AdvertisedAddress, credentials: config.Credentials}
	e.pool = connectionPool{
		dial:           e.dial,
		metrics:        newMetrics(config.Metrics),
		idleTimeout:    cmp.Or(config.IdleTimeout, defaultIdleTimeout),
		maxConnections: cmp.Or(config.MaxConnections, defaultMaxConnections),
	}
	e.pool.initialize()
	e.dialer = net.Dialer{Timeout: connectTimeout, KeepAlive: -1}
	if config.ListenAddress != "" {
		listenConfig := net.ListenConfig{KeepAliveConfig: keepAlive}
		listenConfig.SetMultipathTCP(false)
		listener, err := listenConfig.Listen(context.Background(), "tcp", config.ListenAddress)
		if err != nil {
			return nil, err
		}
		e.address = cmp.Or(e.address, listener.Addr().String())
		// Connections leave from the address that the node listens on, so that a firewall sees one address per node.
		if bound := listener.Addr().(*net.TCPAddr); !bound.IP.IsUnspecified() {
			e.dialer.LocalAddr = &net.TCPAddr{IP: bound.IP, Zone: bound.Zone}
		}
		e.server = startServer(listener, &Mux{}, e.authenticate, cmp.Or(config.Logger, slog.New(slog.DiscardHandler)), e.pool.metrics)
	}
	return e, nil
}

// newTLSConfig returns the configuration of one connection, whose handshake sets remote.
func newTLSConfig(credentials Credentials, remote *Caller) *tls.Config {
	return &tls.Config{
		MinVersion:           tls.VersionTLS13,
		GetCertificate:       func(*tls.ClientHelloInfo) (*tls.Certificate, error) { return credentials.GetCertificate(), nil },
		GetClientCertificate: func(*tls.CertificateRequestInfo) (*tls.Certificate, error) { return credentials.GetCertificate(), nil },
		// Certificates name nodes and not hosts, whose addresses change. VerifyConnection checks the chain on both sides.
		ClientAuth:         tls.RequireAnyClientCert,
		InsecureSkipVerify: true,
		VerifyConnection: func(state tls.ConnectionState) (err error) {
			remote.Name, remote.Role, err = credentials.VerifyChain(state.PeerCertificates)
			return err
		},
		SessionTicketsDisabled:      true,
		DynamicRecordSizingDisabled: true,
	}
}

func (e *Endpoint) dial(ctx context.Context, address string) (*stream, error) {
	connection, err := e.dialer.DialContext(ctx, "tcp", address)
	if err != nil {
		return nil, err
	}
	var remote Caller
	established, err := openDialedStream(ctx, connection, func(socket net.Conn) *tls.Conn { return tls.Client(socket, newTLSConfig(e.credentials, &remote)) }, e.pool.metrics)
	if err != nil {
		return nil, err
	}
	// The holder of an enrollment token must not pose as a node.
	if remote.Role&(RoleRing|RolePeer) == 0 {
		_ = connection.Close()
		return nil, fmt.Errorf("certificate %q has role %s, which may not accept connections", remote.Name, remote.Role)
	}
	established.batchesWakeUps = true
	return established, nil
}

// openDialedStream is openStream, except that ctx interrupts it and that it closes connection after a failure.
func openDialedStream(ctx context.Context, connection net.Conn, wrap func(net.Conn) *tls.Conn, metrics *metrics) (*stream, error) {
	defer context.AfterFunc(ctx, func() { _ = connection.Close() })()
	established, err := openStream(connection, wrap, metrics)
	if err != nil {
		_ = connection.Close()
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return established, nil
}

func (e *Endpoint) authenticate(connection net.Conn) (*stream, Caller, error) {
	var remote Caller
	established, err := openStream(connection, func(socket net.Conn) *tls.Conn { return tls.Server(socket, newTLSConfig(e.credentials, &remote)) }, e.pool.metrics)
	if err != nil {
		return nil, Caller{}, err
	}
	remote.Certificate = established.tls.ConnectionState().PeerCertificates[0]
	return established, remote, nil
}

// Address implements Transport.
func (e *Endpoint) Address() string { return e.address }

// Register implements Transport. The endpoint must have a ListenAddress.
func (e *Endpoint) Register(method *Method, handler Handler) { e.server.Register(method, handler) }

// Call implements Transport.
func (e *Endpoint) Call(ctx context.Context, address string, method *Method, request, response Message) error {
	return e.pool.call(ctx, address, method, request, response)
}

// Send implements Transport.
func (e *Endpoint) Send(address string, method *Method, request Message) error {
	return e.pool.send(address, method, request)
}

// GetLastReceiveTime implements Transport.
func (e *Endpoint) GetLastReceiveTime(address string) time.Time {
	return e.pool.getLastReceiveTime(address)
}

// CloseConnections closes each open connection for whose remote certificate check returns an error.
func (e *Endpoint) CloseConnections(check func(*x509.Certificate) error) {
	checkStream := func(established *stream) error { return check(established.tls.ConnectionState().PeerCertificates[0]) }
	e.pool.closeConnections(checkStream)
	if e.server != nil {
		e.server.closeConnections(checkStream)
	}
}

// Close ends every connection and cancels the running handlers, without waiting for them.
func (e *Endpoint) Close() error {
	var err error
	if e.server != nil {
		err = e.server.close()
	}
	e.pool.close()
	return err
}
