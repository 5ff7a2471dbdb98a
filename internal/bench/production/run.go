package production

import (
	"cmp"
	"context"
	"encoding/gob"
	"errors"
	"fmt"
	"maps"
	"math"
	"math/rand/v2"
	"net"
	"os"
	"strconv"
	"sync"
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/coordinator"
	"github.com/pumalo/pumalo/internal/bench/usage"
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
	w.loader = newLoader(w.Traffic, mount, w.recorder)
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

// measureTraffic runs the workload on all mounts at once, and then reads back what they saved.
func (w *workstation) measureTraffic(ctx context.Context) error {
	runTraffic := w.prepareTraffic(ctx)
	if err := w.group.WaitForMembers(ctx); err != nil {
		return err
	}
	w.printProgress("%s starts at %s", w.Workload, w.group.StartTime.Format(time.TimeOnly))
	before := w.readUsage(ctx)
	w.setOrigin(w.group.StartTime)
	if err := bench.SleepUntil(ctx, w.group.StartTime); err != nil {
		return err
	}
	// The machine's counters are read again, because it was idle until now.
	w.result.OwnUsage = w.measureUsage(ctx, before, func() { runTraffic(w.group.StartTime) })
	counters := &w.loader.counters
	w.result.ThreadTime, w.result.ReadTime, w.result.PathTime = counters.threadTime.Load(), counters.readTime.Load(), counters.pathTime.Load()
	w.result.ReadBytes = counters.readBytes.Load()
	expectations, err := w.exchangeExpectations(ctx)
	if err != nil {
		return err
	}
	w.result.TotalUsage = w.readUsage(ctx).Subtract(before)
	w.printProgress("reading back")
	w.runFinalReadBack(ctx, expectations)
	return w.group.WaitForMembers(ctx)
}

// prepareTraffic does this mount's unmeasured set-up, and returns the function that runs its traffic from start.
func (w *workstation) prepareTraffic(ctx context.Context) func(start time.Time) {
	w.connectToReader(ctx)
	var savedFiles []bench.File
	if w.isSaver(w.index) {
		var err error
		if savedFiles, err = w.createSavedFiles(ctx); err != nil {
			w.addError("set-up", err)
		}
	}
	var crowdTask task
	if w.Workload == Crowd {
		crowdTask = w.shots[0].drawTask(w.Traffic, w.newRandom(taskStream))
	}
	return func(start time.Time) {
		var background sync.WaitGroup
		defer background.Wait()
		saves := w.newSaveSchedule(start)
		background.Go(func() { w.runSaves(ctx, savedFiles, saves) })
		if w.LockFileRate > 0 && w.index == 0 {
			changes := newSchedule(start, w.LockFileRate, math.MaxInt64)
			background.Go(func() { w.changeLockFile(ctx, changes) })
			defer changes.stop()
		}
		switch w.Workload {
		case Crowd:
			w.runCrowdTask(ctx, crowdTask, start)
			saves.stop()
		case Farm:
			w.runFarmTasks(ctx, start)
			if w.LockFileRate > 0 && w.index == 0 {
				_ = bench.SleepUntil(ctx, start.Add(w.getSaveDuration())) // The next barrier tests ctx.
			}
		case Frames:
			w.runFrames(ctx, start)
		}
	}
}

// measureTCP records the time in which plain TCP delivers the bytes of a task.
func (w *workstation) measureTCP(ctx context.Context) error {
	if !w.MeasuresTCP {
		return nil
	}
	byteCount := w.estimateTask().getByteCount()
	w.printProgress("receiving %d bytes over plain TCP", byteCount)
	elapsed, err := w.group.MeasureTCP(ctx, byteCount, w.Timeout)
	if err != nil {
		w.notes = append(w.notes, fmt.Sprintf("plain TCP on %s counts as a timeout: %v", w.name, err))
		w.addSample(tcpSeries, w.group.StartTime, time.Time{})
	} else {
		w.addSample(tcpSeries, w.group.StartTime, w.group.StartTime.Add(elapsed))
	}
	return ctx.Err()
}

// readUsage returns the counters that can be read, and notes the first failure.
func (w *workstation) readUsage(ctx context.Context) usage.Usage {
	counters, err := usage.Read(ctx, w.group.GetLocalIP(), w.metricsAddress)
	if err != nil && len(w.notes) == 0 {
		w.notes = append(w.notes, fmt.Sprintf("some counters of %s are left out: %v", w.name, err))
	}
	return counters
}

// measureUsage returns the increase of the counters during work. The peer's count from before, which saves a request
// at the start of work.
func (w *workstation) measureUsage(ctx context.Context, before usage.Usage, work func()) usage.Usage {
	machine, _ := usage.Read(ctx, w.group.GetLocalIP(), "") // readUsage notes a failure.
	maps.Copy(before, machine)
	work()
	return w.readUsage(ctx).Subtract(before)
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
