// Package node assembles a ring member or a peer from its configuration file, and runs it as a process.
package node

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/pumalo/pumalo/internal/enrollment"
	"github.com/pumalo/pumalo/internal/errkind"
	"github.com/pumalo/pumalo/internal/keeper"
	"github.com/pumalo/pumalo/internal/loglimit"
	"github.com/pumalo/pumalo/internal/mount"
	"github.com/pumalo/pumalo/internal/pki"
	"github.com/pumalo/pumalo/internal/ring/lease"
	"github.com/pumalo/pumalo/internal/ring/ringclient"
	"github.com/pumalo/pumalo/internal/rpc"
	"github.com/pumalo/pumalo/internal/taskview"
	"github.com/pumalo/pumalo/internal/tree"
)

const (
	// ShutdownTimeout limits a graceful stop. Exceeding it loses nothing, because a node tolerates a crash.
	ShutdownTimeout = 15 * time.Second
	// reloadStopTimeout replaces it while programs wait for the next process.
	reloadStopTimeout = 250 * time.Millisecond

	// A killed process releases its lock slightly before its sockets.
	addressInUseTimeout       = 2 * time.Second
	addressInUseRetryInterval = 20 * time.Millisecond
)

// ErrRingReplaced ends Run of a peer that may have versions in memory which the ring has lost. A new process can start at once.
var ErrRingReplaced = errors.New("a restore or recovery has replaced the ring")

// process holds what ring members and peers have in common.
type process struct {
	config      *Config
	credentials *pki.Credentials
	logger      *slog.Logger
	metrics     *prometheus.Registry
	routes      *http.ServeMux // of the metrics address
	phase       atomic.Pointer[string]
	// abort ends lifetime, which stops the node, and makes Run return the error.
	lifetime context.Context
	abort    func(error)

	// installFaultHook sets these.
	readWallClock func() time.Time
	wrapTransport func(rpc.Transport) rpc.Transport

	endpoint    *rpc.Endpoint
	identity    *enrollment.Identity
	addresses   *addressBook
	seenIndexes *tree.SeenIndexes // nil in a ring member
	ring        *ringclient.Client

	// These are nil in a ring member. keeper, mounted and taskServer are set as the peer opens its mounts.
	succession          *succession
	keeper              *keeper.Client
	mounted             *mount.Server
	taskServer          *taskview.Server
	hasMountWithoutACLs atomic.Bool
	// isHandedOver is set once the next program of this process is to go on with the mounts.
	isHandedOver atomic.Bool

	cleanups []func() error
}

// Run starts the node, serves until ctx ends, and then stops it gracefully. It writes JSON log records to logOutput.
func Run(ctx context.Context, config *Config, logOutput io.Writer) error {
	return runProcess(ctx, config, nil, logOutput)
}

// runProcess allows reloads unless s is nil.
func runProcess(ctx context.Context, config *Config, s *succession, logOutput io.Writer) error {
	if err := BlockMountPoint(config); err != nil {
		return err
	}
	credentials, err := loadCredentials(config)
	if err != nil {
		return err
	}
	logger := slog.New(loglimit.NewHandler(slog.NewJSONHandler(logOutput, &slog.HandlerOptions{Level: config.LogLevel}))).With("node", credentials.Name)
	slog.SetDefault(logger)
	p := &process{config: config, credentials: credentials, logger: logger, metrics: prometheus.NewRegistry(), routes: http.NewServeMux(), succession: s}

	stopContext := ctx
	ctx, p.abort = context.WithCancelCause(ctx)
	p.lifetime = ctx
	defer p.abort(nil)

	p.installFaultHook()
	if startHeapTuner(config.Peer); config.Peer != nil {
		addSpareProcessors()
	}
	p.setPhase("starting")
	if err = p.start(ctx); err == nil {
		p.setPhase(phaseReady)
		if s != nil {
			s.finishReload(nil)
			close(s.isReady)
		}
		<-ctx.Done()
	}
	if stopContext.Err() != nil {
		err = nil
	} else if ctx.Err() != nil {
		err = context.Cause(ctx)
	}
	if s.canRollBack() && !p.isHandedOver.Load() && ctx.Err() == nil {
		err = errors.Join(err, p.handOverMounts(ctx))
	}
	if p.isHandedOver.Load() {
		p.setPhase("reloading")
		if stopErr := p.stop(reloadStopTimeout); stopErr != nil {
			logger.Warn("stopping for the reload failed", "error", stopErr)
		}
		if stopContext.Err() != nil {
			return p.keeper.Stop()
		}
		return err
	}
	p.setPhase("stopping")
	return errors.Join(err, p.stop(ShutdownTimeout))
}

func loadCredentials(config *Config) (*pki.Credentials, error) {
	credentials, err := pki.LoadCredentials(config.CredentialsDirectory)
	if err != nil {
		return nil, fmt.Errorf("load the node's credentials: %w", err)
	}
	if credentials.Role != config.GetRole() {
		return nil, errkind.Invalid.Errorf("the configuration is for role %s, but the certificate in %s has role %s",
			config.GetRole(), config.CredentialsDirectory, credentials.Role)
	}
	return credentials, checkStorageSetting(config, credentials)
}

func (p *process) start(ctx context.Context) (err error) {
	for _, directory := range []string{p.config.CredentialsDirectory, p.config.DataDirectory} {
		lock, err := lockDirectory(directory)
		if err != nil {
			return err
		}
		p.addCleanup(lock.Close)
	}
	if p.config.Peer != nil {
		p.addFinalCleanup(p.endEarlierMounts)
	}
	if err := p.startMonitoring(ctx); err != nil {
		return err
	}
	p.addresses = loadAddressBook(p.config, p.logger)
	address, err := p.resolveOwnAddress()
	if err != nil {
		return err
	}
	p.endpoint, err = retryWhileAddressInUse(ctx, func() (*rpc.Endpoint, error) {
		return rpc.Listen(rpc.Config{ListenAddress: p.config.getListenAddress(), AdvertisedAddress: address,
			Credentials: p.credentials, Logger: p.logger, Metrics: p.metrics})
	})
	if err != nil {
		return err
	}
	p.addCleanup(p.endpoint.Close)
	p.identity = &enrollment.Identity{Credentials: p.credentials, Directory: p.config.CredentialsDirectory,
		CloseConnections: p.endpoint.CloseConnections, Logger: p.logger}
	ringConfig := ringclient.Config{Transport: p.endpoint, Addresses: p.addresses.getRingAddresses(), OnMembersChanged: p.addresses.setRingAddresses,
		Logger: p.logger, Metrics: p.metrics}
	if settings := p.config.Peer; settings != nil {
		if !settings.DisableReadLeases {
			ringConfig.LeaseClock = lease.ReadBootTime
		}
		ringConfig.OutageTimeout = p.getTimeout()
		ringConfig.KnownRing, ringConfig.OnRingFound = p.addresses.getKnownRing(), p.newRingObserver()
		ringConfig.OnRingReplaced = func() { p.abort(ErrRingReplaced) }
		p.seenIndexes = tree.OpenSeenIndexes(settings.Socket+".seen", p.logger)
		p.addCleanup(p.seenIndexes.Close)
		ringConfig.EarlierIndex, ringConfig.OnEarlierIndexMissing = p.seenIndexes.GetMaximum(), p.seenIndexes.SetMaximum
	}
	p.ring = ringclient.New(ringConfig)
	p.addFinalCleanup(func() error { p.ring.Close(); return nil })

	if p.config.Ring != nil {
		return p.startMember()
	}
	return (&peer{process: p}).start(ctx)
}

// addCleanup adds a step to the node's stop. Steps run in the reverse order of their addition.
func (p *process) addCleanup(cleanup func() error) { p.cleanups = append(p.cleanups, cleanup) }

// startTask runs task in the background, and adds a cleanup that cancels it and waits for it.
func (p *process) startTask(task func(context.Context)) {
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan struct{})
	go func() {
		defer close(done)
		task(ctx)
	}()
	p.addCleanup(func() error {
		cancel()
		<-done
		return nil
	})
}

func (p *process) stop(timeout time.Duration) error {
	result := make(chan error, 1)
	go func() {
		var err error
		for _, cleanup := range slices.Backward(p.cleanups) {
			err = errors.Join(err, cleanup())
		}
		result <- err
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(timeout):
		return fmt.Errorf("the node did not stop within %s", timeout)
	}
}

func retryWhileAddressInUse[Listener any](ctx context.Context, listen func() (Listener, error)) (Listener, error) {
	for deadline := time.Now().Add(addressInUseTimeout); ; time.Sleep(addressInUseRetryInterval) {
		listener, err := listen()
		if !errors.Is(err, syscall.EADDRINUSE) || time.Now().After(deadline) || ctx.Err() != nil {
			return listener, err
		}
	}
}
