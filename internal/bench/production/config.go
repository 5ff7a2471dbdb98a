// Package production holds the benchmarks of a render farm at full size: production shots that many machines load,
// saves at a fixed rate, and frames. They use only POSIX calls on the mounts and check every answer. Each mount stands
// for one workstation, and they synchronize and report through package coordinator.
package production

import (
	"time"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/pattern"
	"github.com/pumalo/pumalo/internal/errkind"
)

// Workload selects the traffic of a run.
type Workload string

const (
	// Crowd has every mount read one new shot whole at the same instant, while a tenth of them save.
	Crowd Workload = "crowd"
	// Farm has every mount start sparse loads at a fixed interval, each followed by a frame, beside optional saves.
	Farm Workload = "farm"
	// Frames has every mount save frames into one directory, in a closed loop.
	Frames Workload = "frames"
	// Overwrites is the saves of Farm alone.
	Overwrites Workload = "overwrites"
	// FeatureShot has some mounts read one new shot of a feature film whole, once for each frame.
	FeatureShot Workload = "feature-shot"
)

// Order is the sequence in which a task reads the files of one kind.
type Order string

// RandomOrder differs for each task.
const (
	ForwardOrder Order = "forward"
	ReverseOrder Order = "reverse"
	RandomOrder  Order = "random"
)

// DefaultPort is the port on which a machine listens for its first mount.
const DefaultPort = 7420

const (
	minShotSize    = 1 << 20
	maxBufferSize  = 64 << 20
	maxThreadCount = 1024
	maxShotCount   = 1000
	maxSaveRate    = 1e6
)

// Traffic holds the settings that all machines of a run must share.
type Traffic struct {
	Workload Workload
	// ShotCount is the number of shots that the run loads, or writes if OnlyPrepares is set.
	ShotCount int
	ShotSize  int64
	// OnlyPrepares writes shots for later runs with the same RunName. Each of those takes shots that no run has loaded,
	// or the first ones if ReusesShots is set.
	OnlyPrepares, ReusesShots bool

	ThreadCount int
	ReadSize    int64
	Order       Order
	UsesMapping bool
	// ReaderCount mounts load a FeatureShot, FrameCount times each.
	ReaderCount, FrameCount int
	// SharedTileFraction of the tiles are the same for all tasks of a shot.
	SharedTileFraction float64
	// LockFileRate is the changes per second of a file in the shots' parent directory.
	LockFileRate           float64
	TaskInterval, Duration time.Duration
	FrameSize              int64

	// SaveRate is the saves per second on all mounts together. BurstRate replaces it for the first BurstDuration.
	SaveRate, BurstRate float64
	BurstDuration       time.Duration
	// CheckInterval is the least time between two saves or frames of a mount that another reads back at once.
	CheckInterval time.Duration
	// Timeout bounds each operation from its intended start, and is the latency of one that fails.
	Timeout     time.Duration
	MeasuresTCP bool
}

// Config describes a run on one machine. MetricsAddresses is empty or has one address for each mount.
type Config struct {
	bench.Options
	Traffic
	// CoordinatorAddress is the HOST:PORT at which machine 0 listens. A run on one machine needs none.
	CoordinatorAddress string
	// Port is where another machine listens, or zero for a free port. Further mounts use the following ports.
	Port                        int
	JoinTimeout, SilenceTimeout time.Duration
	// LinkRate is the bytes per second of a machine's link. Zero selects the median rate of plain TCP.
	LinkRate int64
	// ExcludedMachines are indexes of machines of which the report counts only the wrong answers.
	ExcludedMachines []int
	// EvictedDirectories hold further files, such as a disk cache, whose pages are dropped before each load of a FeatureShot.
	EvictedDirectories []string
	// GetTaskArguments, if not nil, makes each load of a FeatureShot a process, which must call RunTask.
	GetTaskArguments func(bench.Mount) []string
	// PromisesAtomicSaves, if not nil, can imply RequireAtomicSaves. It may hang if the mount does.
	PromisesAtomicSaves func(bench.Mount) bool
}

// NewConfig returns the defaults of workload.
func NewConfig(workload Workload) Config {
	traffic := Traffic{
		Workload: workload, ShotSize: 1 << 30, ThreadCount: 4, ReadSize: 1 << 20, Order: ForwardOrder, TaskInterval: 15 * time.Second,
		Duration: 30 * time.Second, FrameSize: 2 << 20, CheckInterval: time.Second, Timeout: 2 * time.Minute,
	}
	switch workload {
	case Crowd:
		traffic.ShotCount, traffic.MeasuresTCP = 1, true
	case Farm:
		traffic.ShotCount, traffic.MeasuresTCP, traffic.Duration = 8, true, 45*time.Second
	case Frames:
		traffic.FrameSize = 64 << 10
	case Overwrites:
		traffic.SaveRate = 30_000
	case FeatureShot:
		traffic.ShotCount, traffic.MeasuresTCP, traffic.ShotSize = 1, true, featureShape.fullSize
		traffic.ThreadCount, traffic.ReaderCount, traffic.FrameCount, traffic.Timeout = 64, 1, 2, 20*time.Minute
	}
	return Config{Traffic: traffic, Port: DefaultPort, JoinTimeout: 2 * time.Minute, SilenceTimeout: 20 * time.Second}
}

func (t *Traffic) loadsShots() bool { return t.loadsWholeShot() || t.Workload == Farm }

func (t *Traffic) loadsWholeShot() bool { return t.Workload == Crowd || t.Workload == FeatureShot }

// Validate normalizes the options, and checks the settings for a machine with mountCount mounts.
func (c *Config) Validate(mountCount int) error {
	if err := c.Normalize(); err != nil {
		return err
	}
	invalid := errkind.Invalid.Errorf
	switch {
	case mountCount == 0:
		return invalid("the list of mounts is empty")
	case c.MachineCount > 1 && c.CoordinatorAddress == "":
		return invalid("a run on %d machines needs the coordinator's address", c.MachineCount)
	case len(c.MetricsAddresses) != 0 && len(c.MetricsAddresses) != mountCount:
		return invalid("there are %d metrics addresses, expected one for each of the %d mounts", len(c.MetricsAddresses), mountCount)
	case c.loadsShots() && (c.ShotCount < 1 || c.ShotCount > maxShotCount):
		return invalid("shot count %d is outside 1..%d", c.ShotCount, maxShotCount)
	case c.loadsWholeShot() && c.ShotCount != 1 && !c.OnlyPrepares:
		return invalid("a %s run loads one shot, so shot count %d is valid only when preparing", c.Workload, c.ShotCount)
	case c.Workload == FeatureShot && min(c.ReaderCount, c.FrameCount) < 1:
		return invalid("reader count %d and frame count %d must be positive", c.ReaderCount, c.FrameCount)
	case c.OnlyPrepares && c.ReusesShots:
		return invalid("a run that only prepares cannot reuse shots")
	case c.ShotSize < minShotSize:
		return invalid("shot size %d is below %d", c.ShotSize, minShotSize)
	case c.ThreadCount < 1 || c.ThreadCount > maxThreadCount:
		return invalid("thread count %d is outside 1..%d", c.ThreadCount, maxThreadCount)
	case min(c.ReadSize, c.FrameSize) < pattern.PageSize || max(c.ReadSize, c.FrameSize) > maxBufferSize || c.ReadSize%pattern.PageSize != 0:
		return invalid("read size %d and frame size %d must be in %d..%d, and the former a multiple of the minimum", c.ReadSize, c.FrameSize, pattern.PageSize, maxBufferSize)
	case c.Order != ForwardOrder && c.Order != ReverseOrder && c.Order != RandomOrder:
		return invalid("order is %q, expected %q, %q or %q", c.Order, ForwardOrder, ReverseOrder, RandomOrder)
	case !isWithin(c.SharedTileFraction, 1):
		return invalid("shared tile fraction %v is outside 0..1", c.SharedTileFraction)
	case !isWithin(c.SaveRate, maxSaveRate) || !isWithin(c.BurstRate, maxSaveRate) || !isWithin(c.LockFileRate, maxSaveRate):
		return invalid("save rate %v, burst rate %v or lock file rate %v is outside 0..%v", c.SaveRate, c.BurstRate, c.LockFileRate, maxSaveRate)
	case c.SaveRate == 0 && (c.Workload == Overwrites || c.BurstRate > 0):
		return invalid("save rate is 0, expected a positive rate")
	case (c.BurstRate > 0) != (c.BurstDuration > 0):
		return invalid("burst rate %v and burst duration %v must both be positive or both be 0", c.BurstRate, c.BurstDuration)
	case min(c.TaskInterval, c.Duration, c.CheckInterval, c.Timeout, c.JoinTimeout, c.SilenceTimeout) < time.Millisecond:
		return invalid("task interval %v, duration %v, check interval %v, and timeouts %v, %v and %v must be at least 1ms",
			c.TaskInterval, c.Duration, c.CheckInterval, c.Timeout, c.JoinTimeout, c.SilenceTimeout)
	}
	return nil
}

// isWithin reports whether value is in 0..maximum, which NaN is not.
func isWithin(value, maximum float64) bool { return value >= 0 && value <= maximum }
