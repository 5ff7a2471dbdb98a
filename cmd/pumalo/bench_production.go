package main

import (
	"context"
	"fmt"
	"net"
	"os"
	"os/exec"
	"time"

	"github.com/spf13/pflag"

	"github.com/pumalo/pumalo/internal/bench"
	"github.com/pumalo/pumalo/internal/bench/shotload"
	"github.com/pumalo/pumalo/internal/quantity"
)

const (
	defaultBenchPort = "7420"
	farmShotCount    = 8
	farmDuration     = time.Minute
)

const productionHelp = `--shot-size or --farm selects the production shot: small layers, textures of up to 8 MiB for half of the bytes,
and caches of up to 128 MiB. Two tasks differ in a fifth of their layers, or with --vary-tasks of all files. Each
mount's machine first receives a task's bytes from eight others over plain TCP, for comparison.

In a crowd, the first mount of machine 0 writes a new shot, and every mount then reads it whole at the same instant.
With --farm, tasks arrive at random on 8 shots (--shots) for a minute (--duration), one at a time on each mount, and
read textures sparsely while layers are saved. Loads on the mount that wrote the shot are reported apart.

The ratios of received and sent bytes, and the CPU seconds per GiB, refer to the mean bytes that a mount reads. They
come from --metrics (in the order of --mounts), from --peer-pids, and on separate machines from the network interface.
The machines synchronize over TCP. Machine 0 continues without those that fail, and lists them.`

// productionFlags are the flags that apply to the production shot.
type productionFlags struct {
	all, own    *pflag.FlagSet
	config      shotload.ProductionConfig
	address     string
	loadTimeout time.Duration
	prefetches  bool
}

// addProductionFlags adds the flags of shot-load, or if republish is not nil, those that apply to a republished shot.
func addProductionFlags(all *pflag.FlagSet, republish *shotload.RepublishConfig) *productionFlags {
	p := &productionFlags{all: all, own: pflag.NewFlagSet("", pflag.ContinueOnError), config: shotload.NewProductionConfig()}
	flags, config := p.own, &p.config
	flags.Var(byteCountFlag{&config.ShotSize, quantity.ParseSize}, "shot-size", "load production shots of this size")
	flags.IntVar(&config.LayerCount, "layers", config.LayerCount, "small files of a production shot")
	flags.IntVar(&config.ThreadCount, "threads", config.ThreadCount, "threads of each load of a production shot")
	flags.BoolVar(&config.IsCompressible, "compressible", false, "fill the production shot with text that zstd compresses about 3:1")
	flags.BoolVar(&config.UsesMapping, "mmap", false, "read the production shot through mappings")
	flags.BoolVar(&config.HasRandomOrder, "random-order", false, "make each task read the production shot's files in its own order")
	flags.BoolVar(&config.ReadsHalf, "halves", false, "make each task read its own random half of the production shot's files")
	flags.DurationVar(&config.SettleTime, "settle-time", config.SettleTime, "pause between writing a production shot and loading it")
	flags.DurationVar(&p.loadTimeout, "load-timeout", 3*time.Minute, "timeout of a load of a production shot, and for the machines to join")
	flags.IntVar(&config.RoundCount, "rounds", config.RoundCount, "number of crowds; each deletes the previous shot and writes a new one")
	flags.IntVar(&config.BystanderCount, "bystanders", config.BystanderCount, "number of mounts, from the second on, that save 64 KiB repeatedly during a crowd")
	flags.StringVar(&p.address, "address", "", "`HOST:PORT` at which the other machines reach this benchmark (default the host name and "+defaultBenchPort+")")
	flags.DurationVar(&config.ReportTimeout, "report-timeout", config.ReportTimeout, "how long machine 0 waits for an overdue machine, or for an excluded one after the others")
	flags.IntSliceVar(&config.ExcludedMachines, "exclude-machines", nil, "`indexes` of machines of which only wrong answers count, such as those that get a fault")
	flags.IntSliceVar(&config.PeerProcessIDs, "peer-pids", nil, "`IDs` of this machine's file system processes, to report their total CPU time")
	if config.Republish = republish; republish == nil {
		flags.BoolVar(&config.IsPacked, "pack", false, "make the production shot one file, which is read in 16 ranges")
		flags.BoolVar(&config.Reloads, "reload", false, "repeat each crowd with warm caches")
		flags.BoolVar(&p.prefetches, "prefetch", false, "run \"pumalo prefetch\" on the shot before each crowd")
		flags.BoolVar(&config.IsFarm, "farm", false, "offer staggered tasks on production shots instead of a crowd")
		flags.Float64Var(&config.LinkFraction, "link-fraction", config.LinkFraction,
			"bytes per second that the farm's tasks read, over TCP's; --rate overrides it")
	}
	all.AddFlagSet(flags)
	return p
}

func (p *productionFlags) isSelected() bool { return p.own.Changed("shot-size") || p.config.IsFarm }

// findChangedFlag returns the name of one flag that is set, or "".
func (p *productionFlags) findChangedFlag() (name string) {
	p.own.VisitAll(func(flag *pflag.Flag) {
		if flag.Changed {
			name = flag.Name
		}
	})
	return name
}

func (p *productionFlags) runBenchmark(ctx context.Context, base shotload.Config, program string, mounts []bench.Mount) (*bench.Report, error) {
	for _, name := range []string{"files-per-shot", "max-file-size", "large-shot-files", "publish-interval", "warm-up", "target-p99", "history-directory"} {
		if p.all.Changed(name) {
			return nil, newUsageError("--%s does not apply to the production shot", name)
		}
	}
	config := p.config
	base.Timeout = p.loadTimeout
	if !p.all.Changed("shots") {
		base.ShotCount = farmShotCount
	}
	if !p.all.Changed("duration") {
		base.Duration = farmDuration
	}
	if p.all.Changed("rate") {
		config.LinkFraction = 0
	}
	if p.address != "" {
		config.Address = p.address
	} else if base.MachineCount > 1 {
		host, err := os.Hostname()
		if err != nil {
			return nil, err
		}
		config.Address = net.JoinHostPort(host, defaultBenchPort)
	}
	if p.prefetches {
		config.Prefetch = func(ctx context.Context, localIndex int, path string) error {
			if output, err := exec.CommandContext(ctx, program, "prefetch", mounts[localIndex].Join(path)).CombinedOutput(); err != nil {
				return fmt.Errorf("%w: %s", err, output)
			}
			return nil
		}
	}
	return shotload.RunProduction(ctx, base, config, bench.ConvertMounts(mounts))
}
