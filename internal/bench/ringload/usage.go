package ringload

import (
	"io/fs"
	"path/filepath"

	"github.com/prometheus/procfs"

	"github.com/pumalo/pumalo/internal/bench"
)

const mebibyte = 1 << 20

// usage is what one process has consumed. A figure that /proc does not provide is zero.
type usage struct {
	cpuSeconds, writtenBytes, peakResidentBytes float64
}

func (r *runner) readUsages() []usage {
	usages := make([]usage, r.MemberCount)
	for i := range usages {
		if process, err := procfs.NewProc(r.system.GetPID(i)); err == nil {
			stat, _ := process.Stat()
			status, _ := process.NewStatus()
			traffic, _ := process.IO()
			usages[i] = usage{stat.CPUTime(), float64(traffic.WriteBytes), float64(status.VmHWM)}
		}
	}
	return usages
}

func (r *runner) recordMaximum(name string, value float64) {
	r.values[name] = max(r.values[name], value)
}

// recordUsage records the cost of one call on the busiest member.
func (r *runner) recordUsage(measurement bench.Measurement, startUsages []usage) {
	callCount := float64(max(1, measurement.Count))
	for i, end := range r.readUsages() {
		r.recordMaximum("max_member_cpu_microseconds_per_"+measurement.Name, (end.cpuSeconds-startUsages[i].cpuSeconds)*1e6/callCount)
		r.recordMaximum("max_member_written_bytes_per_"+measurement.Name, (end.writtenBytes-startUsages[i].writtenBytes)/callCount)
	}
}

func (r *runner) recordMemberSizes() {
	for i, current := range r.readUsages() {
		var diskBytes int64
		_ = filepath.Walk(r.system.GetDataDirectory(i), func(_ string, info fs.FileInfo, err error) error {
			if err == nil { // a running member removes files
				diskBytes += info.Size()
			}
			return nil
		})
		r.recordMaximum("max_member_disk_mib", float64(diskBytes)/mebibyte)
		r.recordMaximum("max_member_peak_resident_mib", current.peakResidentBytes/mebibyte)
	}
}
