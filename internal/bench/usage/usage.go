// Package usage measures what a machine, a benchmark's process and a Pumalo peer consume during a period.
package usage

import (
	"context"
	"errors"
	"net"
	"strings"
	"time"

	"github.com/prometheus/procfs"
	"github.com/prometheus/procfs/blockdevice"

	"github.com/pumalo/pumalo/internal/bench"
)

// Usage holds counters by name. It lacks those that could not be read.
type Usage map[string]float64

// Names of counters. A Usage also has the peer's other counters, under the names of their metrics.
const (
	ElapsedSeconds = "elapsed_seconds"
	// CoreSeconds is the sum of BusySeconds, StolenSeconds, IOWaitSeconds and IdleSeconds, over all cores.
	CoreSeconds   = "core_seconds"
	BusySeconds   = "busy_seconds"
	StolenSeconds = "stolen_seconds"
	IOWaitSeconds = "iowait_seconds"
	IdleSeconds   = "idle_seconds"
	// ProcessSeconds is the CPU time of this process, and of its children that have ended.
	ProcessSeconds = "process_seconds"
	// DiskSeconds, followed by a device's name, is the time for which that device was busy.
	DiskSeconds            = "disk_seconds:"
	InterfaceReceivedBytes = "interface_received_bytes"
	InterfaceSentBytes     = "interface_sent_bytes"

	PeerSeconds       = "process_cpu_seconds_total"
	PeerReceivedBytes = "pumalo_rpc_received_bytes_total"
	PeerSentBytes     = "pumalo_rpc_sent_bytes_total"
	peerStartTime     = "process_start_time_seconds"
	// PeerCalls and PeerCallSeconds are followed by a method's label.
	PeerCalls       = "pumalo_rpc_call_seconds_count"
	PeerCallSeconds = "pumalo_rpc_call_seconds_sum"
	// PeerPrefix starts the names of the peer's own counters.
	PeerPrefix = "pumalo_"
)

var clockOrigin = time.Now()

// Read returns the counters of the machine, of the network interface that has localIP, and of the peer at
// metricsAddress. localIP may be nil, and metricsAddress empty. After an error the result has what could be read.
func Read(ctx context.Context, localIP net.IP, metricsAddress string) (Usage, error) {
	u := Usage{ElapsedSeconds: time.Since(clockOrigin).Seconds()}
	return u, errors.Join(u.readProcessors(), u.readDisks(), u.readInterface(localIP), u.readPeer(ctx, metricsAddress))
}

func (u Usage) readProcessors() error {
	proc, err := procfs.NewDefaultFS()
	if err != nil {
		return err
	}
	machine, err := proc.Stat()
	if err != nil {
		return err
	}
	cpu := machine.CPUTotal
	u[BusySeconds], u[StolenSeconds], u[IOWaitSeconds], u[IdleSeconds] = cpu.User+cpu.Nice+cpu.System+cpu.IRQ+cpu.SoftIRQ, cpu.Steal, cpu.Iowait, cpu.Idle
	u[CoreSeconds] = u[BusySeconds] + cpu.Steal + cpu.Iowait + cpu.Idle
	self, err := proc.Self()
	if err != nil {
		return err
	}
	process, err := self.Stat()
	process.UTime, process.STime = process.UTime+uint(process.CUTime), process.STime+uint(process.CSTime)
	u[ProcessSeconds] = process.CPUTime()
	return err
}

func (u Usage) readDisks() error {
	devices, err := blockdevice.NewDefaultFS()
	if err != nil {
		return err
	}
	disks, err := devices.ProcDiskstats()
	for _, disk := range disks {
		u[DiskSeconds+disk.DeviceName] = (time.Duration(disk.IOsTotalTicks) * time.Millisecond).Seconds()
	}
	return err
}

func (u Usage) readInterface(localIP net.IP) error {
	if localIP == nil {
		return nil
	}
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	counters, counterErr := self.NetDev()
	interfaces, err := net.Interfaces()
	if err := errors.Join(counterErr, err); err != nil {
		return err
	}
	for _, candidate := range interfaces {
		addresses, err := candidate.Addrs()
		if err != nil {
			return err
		}
		for _, address := range addresses {
			if network, isIP := address.(*net.IPNet); isIP && network.IP.Equal(localIP) {
				u[InterfaceReceivedBytes], u[InterfaceSentBytes] = float64(counters[candidate.Name].RxBytes), float64(counters[candidate.Name].TxBytes)
			}
		}
	}
	return nil
}

func (u Usage) readPeer(ctx context.Context, metricsAddress string) error {
	if metricsAddress == "" {
		return nil
	}
	metrics, err := bench.ScrapeMetrics(ctx, metricsAddress)
	for metric, value := range metrics {
		name, _, _ := strings.Cut(metric, "{")
		isCounter := strings.HasPrefix(name, PeerPrefix) && strings.HasSuffix(name, "_total")
		if isCounter || name == PeerCalls || name == PeerCallSeconds || name == PeerSeconds || name == peerStartTime {
			u[metric] = value
		}
	}
	return err
}

// Subtract returns the counters that have increased since before, and PeerSeconds. It leaves out a peer that has restarted, or that did
// not answer one of the reads.
func (u Usage) Subtract(before Usage) Usage {
	_, hadPeer := before[PeerSeconds]
	isSamePeer := hadPeer && u[peerStartTime] == before[peerStartTime]
	increases := Usage{}
	for name, value := range u {
		isOfPeer := strings.HasPrefix(name, PeerPrefix) || name == PeerSeconds || name == peerStartTime
		if (value > before[name] || name == PeerSeconds) && (isSamePeer || !isOfPeer) {
			increases[name] = value - before[name]
		}
	}
	return increases
}

// GetBusiestDiskSeconds returns the highest of the DiskSeconds counters.
func (u Usage) GetBusiestDiskSeconds() (seconds float64) {
	for name, value := range u {
		if strings.HasPrefix(name, DiskSeconds) {
			seconds = max(seconds, value)
		}
	}
	return seconds
}
