package fusechannel

import (
	"fmt"
	"os"
	"runtime"
	"sync/atomic"
	"time"
)

const loadSampleInterval = 20 * time.Millisecond

type loadSample struct {
	time          time.Time
	idleCoreCount int
}

var lastLoadSample atomic.Pointer[loadSample]

// getIdleCoreCount returns by how many the cores of this process recently exceeded the machine's runnable threads.
func getIdleCoreCount() int {
	sample := lastLoadSample.Load()
	if sample == nil || time.Since(sample.time) > loadSampleInterval {
		text, _ := os.ReadFile("/proc/loadavg") // The parser refuses an empty text.
		sample = &loadSample{time: time.Now()}
		if count, err := parseRunnableCount(string(text)); err == nil {
			sample.idleCoreCount = max(runtime.NumCPU()-count, 0)
		}
		lastLoadSample.Store(sample)
	}
	return sample.idleCoreCount
}

func parseRunnableCount(loadAverages string) (count int, err error) {
	var average float64
	_, err = fmt.Sscanf(loadAverages, "%f %f %f %d/", &average, &average, &average, &count)
	return count, err
}
