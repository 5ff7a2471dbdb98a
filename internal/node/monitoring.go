package node

import (
	"context"
	"io"
	"net"
	"net/http"
	"net/http/pprof"
	"net/netip"
	"os"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/collectors"
	"github.com/prometheus/client_golang/prometheus/promhttp"
)

// ReadyPath is the HTTP path that answers 200 once the node has started, and until then 503 with its current step.
const ReadyPath = "/ready"

const phaseReady = "ready"

// startMonitoring serves the metrics, the readiness check and the profiles.
func (p *process) startMonitoring(ctx context.Context) error {
	p.metrics.MustRegister(collectors.NewGoCollector(), collectors.NewProcessCollector(collectors.ProcessCollectorOpts{}))
	if !p.credentials.ForbidsStorage() { // A certificate that lasts for days would raise the alert for a failed renewal.
		p.metrics.MustRegister(prometheus.NewGaugeFunc(prometheus.GaugeOpts{Name: "pumalo_certificate_expiry_timestamp_seconds", Help: "When this node's certificate expires."},
			func() float64 { return float64(p.credentials.GetExpiry().Unix()) }))
	}
	if p.config.MetricsAddress == "" {
		return nil
	}
	listener, err := retryWhileAddressInUse(ctx, func() (net.Listener, error) { return net.Listen("tcp", p.config.MetricsAddress) })
	if err != nil {
		return err
	}
	p.routes.Handle("GET /metrics", promhttp.HandlerFor(p.metrics, promhttp.HandlerOpts{DisableCompression: true, MaxRequestsInFlight: 4}))
	p.routes.HandleFunc("GET "+ReadyPath, p.serveReadiness)
	p.routes.Handle("GET /debug/pprof/", requireLoopback(pprof.Index))
	p.routes.Handle("GET /debug/pprof/profile", requireLoopback(pprof.Profile))
	p.routes.Handle("GET /debug/pprof/trace", requireLoopback(pprof.Trace))
	server := &http.Server{Handler: p.routes, ReadHeaderTimeout: 10 * time.Second, IdleTimeout: 2 * time.Minute, MaxHeaderBytes: 16 << 10}
	if address, _ := listener.Addr().(*net.TCPAddr); address.IP.IsLoopback() && p.config.Peer != nil {
		server.Handler = requireSystemAccount(p.routes, findClientUID)
	}
	go func() { _ = server.Serve(listener) }() // it returns only after Close
	p.addCleanup(server.Close)
	return nil
}

func (p *process) serveReadiness(response http.ResponseWriter, _ *http.Request) {
	phase := *p.phase.Load()
	if phase != phaseReady {
		response.WriteHeader(http.StatusServiceUnavailable)
	}
	_, _ = io.WriteString(response, phase+"\n")
}

func requireLoopback(handler http.HandlerFunc) http.HandlerFunc {
	return func(response http.ResponseWriter, request *http.Request) {
		if remote, err := netip.ParseAddrPort(request.RemoteAddr); err != nil || !remote.Addr().IsLoopback() {
			http.Error(response, "profiles are served only to loopback addresses", http.StatusForbidden)
			return
		}
		handler(response, request)
	}
}

// setPhase publishes what the node is doing, to the readiness check and to systemd.
func (p *process) setPhase(phase string) {
	p.phase.Store(&phase)
	p.logger.Info(phase)
	message := "STATUS=" + phase
	if phase == phaseReady {
		message += "\nREADY=1"
	}
	p.notifyServiceManager(message)
}

func (p *process) notifyServiceManager(message string) {
	socketPath := os.Getenv("NOTIFY_SOCKET")
	if socketPath == "" {
		return
	}
	connection, err := net.Dial("unixgram", socketPath)
	if err == nil {
		defer connection.Close()
		_, err = io.WriteString(connection, message)
	}
	if err != nil {
		p.logger.Warn("cannot notify the service manager", "error", err)
	}
}
