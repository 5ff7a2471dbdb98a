package production

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/coordinator"
	"github.com/pumalo/pumalo/internal/errkind"
)

// Streams of a mount's random numbers.
const (
	taskStream = iota
	saveStream
	streamCount
)

// workstation is the state of a run on one mount. Consecutive indexes are on different machines.
type workstation struct {
	*Traffic
	*recorder
	config         *Config
	index          int
	mount          bench.Mount
	metricsAddress string
	loader         *loader
	// writes counts the saves in progress.
	writes sync.WaitGroup

	announcements     chan expectation
	finalExpectations struct {
		sync.Mutex
		values []expectation
	}

	group  *coordinator.Group
	plan   plan
	shots  []*shot
	notes  []string
	result mountResult
}

// Run takes part in a run with mounts. On machine 0 it passes the report to handleReport. It then waits for the saves in
// progress, for at most config.Timeout, and removes the run's files.
func Run(ctx context.Context, config Config, mounts []bench.Mount, handleReport func(*Report) error) error {
	if err := config.Validate(len(mounts)); err != nil {
		return err
	}
	hostName, err := os.Hostname()
	if err != nil {
		return err
	}
	listeners, err := openListeners(&config, len(mounts))
	if err != nil {
		return err
	}
	workstations, errs := make([]*workstation, len(mounts)), make([]error, len(mounts))
	var running sync.WaitGroup
	for localIndex, mount := range mounts {
		w := newWorkstation(&config, hostName, mount, localIndex)
		workstations[localIndex] = w
		running.Go(func() {
			errs[localIndex] = errors.Join(w.run(ctx, listeners[localIndex], len(mounts)*config.MachineCount, handleReport), w.waitForWrites(ctx))
		})
	}
	running.Wait()
	// The errors of the other mounts mostly repeat the first.
	err = cmp.Or(errs...)
	if config.MachineIndex == 0 {
		err = errors.Join(err, workstations[0].removeData(ctx))
	}
	return err
}

func newWorkstation(config *Config, hostName string, mount bench.Mount, localIndex int) *workstation {
	index := localIndex*config.MachineCount + config.MachineIndex
	w := &workstation{
		Traffic: &config.Traffic, recorder: newRecorder(fmt.Sprintf("%s#%d", hostName, index), config.Timeout), config: config, index: index,
		mount: mount, announcements: make(chan expectation, maxQueuedExpectations),
	}
	if len(config.MetricsAddresses) > 0 {
		w.metricsAddress = config.MetricsAddresses[localIndex]
	}
	w.loader = newLoader(config, mount, w.recorder)
	return w
}

// openListeners returns one listener for each mount. They are on loopback if the coordinator is, and a run without a
// CoordinatorAddress gets one there.
func openListeners(config *Config, mountCount int) (listeners []net.Listener, err error) {
	host, port := "127.0.0.1", 0
	if config.CoordinatorAddress != "" {
		var portText string
		if host, portText, err = net.SplitHostPort(config.CoordinatorAddress); err == nil {
			port, err = strconv.Atoi(portText)
		}
		if err != nil || port <= 0 {
			return nil, errkind.Invalid.Errorf("coordinator address is %q, expected HOST:PORT", config.CoordinatorAddress)
		}
		if config.MachineIndex != 0 {
			port = config.Port
		}
		if !net.ParseIP(host).IsLoopback() {
			host = ""
		}
	}
	for range mountCount {
		listener, err := net.Listen("tcp", net.JoinHostPort(host, strconv.Itoa(port)))
		if err != nil {
			for _, opened := range listeners {
				opened.Close()
			}
			return nil, err
		}
		if listeners = append(listeners, listener); config.Port == 0 {
			port = 0
		} else if port != 0 {
			port++
		}
	}
	if config.CoordinatorAddress == "" {
		config.CoordinatorAddress = listeners[0].Addr().String()
	}
	return listeners, nil
}

func (w *workstation) run(ctx context.Context, listener net.Listener, mountCount int, handleReport func(*Report) error) (err error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	w.printProgress("waiting for %d mounts", mountCount)
	w.group, err = coordinator.Join(ctx, listener, coordinator.Options{
		RunName: w.config.RunName, Settings: fmt.Sprintf("%+v", *w.Traffic), Index: w.index, Count: mountCount, Name: w.name,
		CoordinatorAddress: w.config.CoordinatorAddress, JoinTimeout: w.config.JoinTimeout, SilenceTimeout: w.config.SilenceTimeout,
		HandleStream: func(decoder *gob.Decoder) { w.checkStream(ctx, decoder) }, PrintProgress: w.config.PrintProgress,
	})
	if err != nil {
		return err
	}
	w.printProgress("setting up %s on %d mounts", w.config.GetDirectory(), len(w.group.MemberIndexes))
	if err := w.agreeOnPlan(ctx); err != nil {
		return err
	}
	if !w.OnlyPrepares {
		if err := w.measureTraffic(ctx); err != nil {
			return err
		}
		if err := w.measureTCP(ctx); err != nil {
			return err
		}
	}
	w.result.Records, w.result.Notes, w.result.RoundTrip = w.copyRecords(), w.notes, w.group.GetRoundTrip()
	var results map[int]mountResult
	if _, err := coordinator.Broadcast(ctx, w.group, w.result, func(all map[int]mountResult) bool {
		results = all
		return true
	}); err != nil || w.index != 0 {
		return err
	}
	return handleReport(w.buildReport(results))
}

// callWithTimeout runs an unmeasured step that may write to the mount.
func (w *workstation) callWithTimeout(ctx context.Context, step func(context.Context) error) error {
	writer := caller{writes: &w.writes}
	return writer.call(ctx, time.Now().Add(w.Timeout), step)
}

// waitForWrites also waits after the end of ctx, because a process that exits during a save leaves a conflict behind.
func (w *workstation) waitForWrites(ctx context.Context) error {
	err := new(caller).call(context.WithoutCancel(ctx), time.Now().Add(w.Timeout), func(context.Context) error {
		w.writes.Wait()
		return nil
	})
	if err != nil {
		return fmt.Errorf("wait %v for the saves in progress on %s: %w", w.Timeout, w.mount, err)
	}
	return nil
}

func (w *workstation) newRandom(stream int) *rand.Rand {
	return rand.New(rand.NewPCG(w.config.Seed, uint64(w.index*streamCount+stream)<<32))
}

// printProgress prints once for each machine.
func (w *workstation) printProgress(format string, arguments ...any) {
	if w.index == w.config.MachineIndex {
		w.config.PrintProgress(format, arguments...)
	}
}
