package bench

import (
	"context"
	"fmt"
	"strings"

	"github.com/prometheus/procfs"
)

const gibibyte = 1 << 30

// Names of the counters of a Usage.
const (
	cpuCounter               = "cpu_seconds_per_gib"
	interfaceReceivedCounter = "interface_received"
	interfaceSentCounter     = "interface_sent"
)

var usageCounterNames = map[string]string{
	"process_cpu_seconds_total":                          cpuCounter,
	"pumalo_rpc_received_bytes_total":                    "peer_received",
	`pumalo_replication_read_bytes_total{source="peer"}`: "payload_received",
	"pumalo_rpc_sent_bytes_total":                        "peer_sent",
}

// Usage holds counters for each of MetricsAddresses. The first element also has those of the whole machine.
type Usage []map[string]float64

// ReadUsage reads the peers' metrics, the counters of the machine's network interface, and the total CPU time of
// processIDs, which replaces that of the first peer. It leaves out what it cannot read.
func (n *Network) ReadUsage(ctx context.Context, processIDs []int) Usage {
	addresses := n.run.MetricsAddresses
	usage := make(Usage, max(1, len(addresses)))
	errs := make([]error, len(usage))
	_ = RunParallel(ctx, SetupThreadCount, len(addresses), func(index int) error {
		usage[index], errs[index] = scrapeCounters(ctx, addresses[index], usageCounterNames)
		return nil
	})
	if usage[0] == nil {
		usage[0] = map[string]float64{}
	}
	for _, err := range append(errs, readInterfaceCounters(n.findInterface(), usage[0]), readCPUTime(processIDs, usage[0])) {
		if err != nil {
			n.run.PrintProgress("leaving out counters: %v", err)
		}
	}
	return usage
}

func readInterfaceCounters(name string, counters map[string]float64) error {
	if name == "" {
		return nil
	}
	self, err := procfs.Self()
	if err != nil {
		return err
	}
	interfaces, err := self.NetDev()
	if err == nil {
		counters[interfaceReceivedCounter], counters[interfaceSentCounter] = float64(interfaces[name].RxBytes), float64(interfaces[name].TxBytes)
	}
	return err
}

func readCPUTime(processIDs []int, counters map[string]float64) error {
	var seconds float64
	for _, processID := range processIDs {
		process, err := procfs.NewProc(processID)
		var status procfs.ProcStat
		if err == nil {
			status, err = process.Stat()
		}
		if err != nil {
			delete(counters, cpuCounter)
			return fmt.Errorf("read the CPU time of process %d: %w", processID, err)
		}
		seconds += status.CPUTime()
		counters[cpuCounter] = seconds
	}
	return nil
}

// Subtract returns the increase of each counter since before. A counter that was reset is left out.
func (u Usage) Subtract(before Usage) Usage {
	increases := make(Usage, len(u))
	for index, counters := range u {
		increases[index] = map[string]float64{}
		for name, value := range counters {
			if initialValue, wasRead := before[index][name]; wasRead && value >= initialValue {
				increases[index][name] = value - initialValue
			}
		}
	}
	return increases
}

// AddUsageRatios records one element of a Usage over byteCount, as samples whose names start with prefix.
func (r *Recorder) AddUsageRatios(prefix string, counters map[string]float64, byteCount int64) {
	for name, value := range counters {
		if name == cpuCounter {
			r.AddSamples(prefix+"_"+name, value/float64(byteCount)*gibibyte)
		} else {
			r.AddSamples(prefix+"_"+name+"_ratio", value/float64(byteCount))
		}
	}
}

// AddByteCounts records the counters of one element of a Usage whose direction is "sent" or "received".
func (r *Recorder) AddByteCounts(prefix string, counters map[string]float64, direction string) {
	for name, value := range counters {
		if strings.HasSuffix(name, direction) {
			r.AddSamples(prefix+"_"+name+"_bytes", value)
		}
	}
}
